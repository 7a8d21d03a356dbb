# A node whose disk hung heard of no more revocations, and could not be removed

**How it showed.** Writes to a cache node's disk hung. It went on serving the second of two users who were revoked. `remove --force` waited for it for as long as the disk hung.

**Found by.** A tester of operations.

**Cause.** The node stored each list of revocations or of members before it took the next, and the list of members before it used it. It answered probes, so the leader did not take it for dead, and waited for it to vouch for its blobs.

**Fix.** A node waits 5 s for such a write. After that, the newest list is written whenever the disk returns. Its repair can hang in a write too, and it then never begins to drain. So `--force` does not wait for a leaver that has not taken up the change.

**Tests.** `TestAGateLearnsWhileItsDiskHangs`, `TestARosterLearnsWhileItsDiskHangs` and `TestANodeThatNeverTakesUpItsDrainGoesByForce`.

**Cost.** A node that crashes before the write starts with the older list, until a scheduler tells it, as after a failed write. Without `--force`, a drain waits for such a node until it is stopped.
