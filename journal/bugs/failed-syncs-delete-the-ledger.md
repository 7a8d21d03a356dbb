# Failed syncs deleted an intact ledger

**How it showed.** For half a minute, some syncs of all three schedulers failed with `EIO`, and each was restarted when it exited. Afterwards no disk had the ledger, though none had lost a byte.

**Found by.** A tester of the core.

**Cause.** Any `EIO` while Pebble opened, flushed or compacted counted as damage. So did the panic that can hide the cause of a failed open. The store was set aside, the empty one failed likewise, and took its place in `damaged/`.

**Fix.** A wrapper of the file system marks the errors that say nothing of the files' contents, and keeps the first. After one of those the scheduler only exits. A store that is set aside displaces earlier ones only if it was trusted, and so had caught up or been chosen by an overrule. Otherwise they stay as `damaged-N/`.
By their code, the cache's store and the witness judge damage only by reads.

**Rejected.** Keeping the larger store: an old, large one would then displace today's.

**Cost.** `damaged/` now outlasts the arrival of a checkpoint, which takes the room of a ledger. A disk whose reads keep failing gains a directory at each try.

**Tests.** `TestAFailedSyncDuringOpenIsNotDamage`, `TestAFailedSyncOfANewTableIsNotDamage` and `TestALedgerThatWasSetAsideGoesOnlyForOneThatHasCaughtUp`.
