# A node that the fourth version drained is waited for until its content expires

**How it shows.** A cache node is drained and stopped under the fourth version, and the cluster is upgraded without it. `status` shows it as `down, draining`, and the others as `catching up` for good.
Builds run, but nobody can prove a blob absent: `cat` of an unknown digest had not ended after 20 s. So a build whose hit was collected can fail with `cache_unavailable`, [as under that version](drained-nodes-still-needed.md).

**Found by.** A tester of the operator's tools.

**Cause.** That version did not record the end of a drain, so the node is listed as leaving. The leader cannot repeat the proof: the others have restarted, and one is intact only once it has read every peer's log.

**Why it cannot end at once.** The stored state is the same as after a drain that never ended, or one by force. There the stopped node may hold the only copy of a blob. A migration that called it drained would let `remove` drop that copy without asking.
Only the node's disk or the operator knows which it is, so no prompt fix can do without one of them.

A note on each peer's disk that it was intact before its restart would not help: that version wrote none, and a disk that was rolled back has one too.

**Fix.** The doubt expires. A leaving node's receipts do not count, and all that a build needs has receipts from the horizon or later. So once the horizon has passed the period in which the node began to leave, nothing that is promised rests on it.
The calendar notes a period since which the list of members has stood, and the leader then records the drain as ended. That also ends the drain of a dead node that `--force` passed over.

**Limit.** It takes about 9 days by default, counted from the upgrade or the last change of members. Until then the others show as `catching up`.

**The quick way out.** Start the node once, or run `quarry cluster remove --force`. On a cluster of 7e6c6bb, the others were synced within a second of that removal, and an old build's outputs were whole.

**Tests.** `TestADrainThatTheFourthVersionFinishedNeedsItsNodeNoMore` wants the drain to end at once, and stays marked. `TestADeadNodesDrainEndsOnceNoBuildCanRelyOnIt` shows the fix.
`TestACacheNodeIsOutlivedOnlyWhenNoBuildCanRelyOnIt` shows that it does not end too soon.
