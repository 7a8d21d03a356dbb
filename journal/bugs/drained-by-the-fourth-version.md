# A node that the fourth version drained is still waited for

**How it shows.** A cache node is drained and stopped under the fourth version, and the cluster is upgraded without it. `status` shows it as `down, draining`, and the others as `catching up` for good.
Builds run, but nobody can prove a blob absent: `cat` of an unknown digest had not ended after 20 s. So a build whose hit was collected can fail with `cache_unavailable`, [as under that version](drained-nodes-still-needed.md).

**Found by.** A tester of the operator's tools.

**Cause.** That version did not record the end of a drain, so the node is listed as leaving. The leader cannot repeat the proof: the others have restarted, and one is intact only once it has read every peer's log.

**Why it is open.** The stored state is the same as after a drain that never ended, or one by force. There the stopped node may hold the only copy of a blob. A migration that called it drained would let `remove` drop that copy without asking.
Only the node's disk or the operator knows which it is, so no fix can do without one of them.

**Way out.** Start the node once, or run `quarry cluster remove --force`. On a cluster of 7e6c6bb, the others were synced within a second of that removal, and an old build's outputs were whole.

**Test.** `TestADrainThatTheFourthVersionFinishedNeedsItsNodeNoMore` is expected to fail. It makes that state with the present program, and gets the message that the upgraded cluster gave.
