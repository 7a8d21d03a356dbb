# A test of narrow links failed once under load

**How it showed.** `TestAReadIsNotRepeatedAtNodesThatAreNoQuicker` counted 2.8 times the blob's bytes, where it allows 2.5.

**Found by.** A run of CI beside another.

**Likely cause.** It counts all that the nodes send. If the upload is slow, a node begins to copy the blob from a peer, and that read can still be under way when the count begins. This is inferred, and was not reproduced.

**Wrong guesses.** That a starved or stalled process makes equal links look unequal. 60 runs at once on two cores passed, and none of 45 that were stopped again and again counted too much.

**Fix.** The nodes restart before the count, which ends any such read. The limit is as it was.

**Cost.** None.
