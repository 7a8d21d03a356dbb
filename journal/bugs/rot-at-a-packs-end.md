# Rot in a pack was taken for a torn end

**How it showed.** By reading, after the same was found in the ledger's log.

**Cause.** A start silently dropped a bad record in a pack's last group, and any record with a bad header. With peers that loses nothing, because every start is in doubt until it has read their logs. But nobody was told, and a lone node would collect a sound blob whose stamp had rotted.

**Fix.** A bad blob at a pack's end counts as damage: it is replaced, or reported as lost. Bytes that are no record are logged, and a lone node then collects nothing until the horizon has passed that pack's stamps. While it has a pack that its start could not open, it collects nothing at all. `TestRotAtTheEndOfAPackIsDamage` and `TestALoneNodeCollectsNothingWhoseStampMayHaveRotted` show it.

**Cost.** After a loss of power, a blob that was never confirmed may be logged as lost, and a lone node may not collect for one retention time.

**A pack's only stamp.** An audit found that the pack's other stamps date a rotten one too early if it was the only one of its period. The node now takes the leader's present period: `TestAPacksOnlyStampMayHaveBeenOfThePresentPeriod`.

**A second crash.** The start wrote a checkpoint past the rot, and the leader's period reached the disk only with the next one. A crash in between forgot it, which `TestASecondCrashDoesNotForgetThatAStampMayHaveRotted` showed. Until the store has that period, a checkpoint now holds a reserved value in its place, and the next start asks again. Release 0.9 reads that as a period far ahead, and so collects nothing on a lone node.
