# A scheduler was removed beside one whose disk had died

**How it showed.** In an idle cluster of three, one follower's disk hung, or gave errors. The operator removed the other follower, which exited for good. There was then no leader until the disk was replaced.

**Found by.** A tester of the operator's tools.

**Cause.** Before a change of voters, the leader asked the others for a fresh answer, which takes no write. An idle ledger writes about once a minute, so nothing had tried the disk.

**Fix.** The leader also adds an empty entry, and most of the next list's voters must have stored it.

**Test.** `TestNoVoterIsRemovedBesideOneThatCanStoreNothing`.

**Cost.** One more entry for each change of voters, and one every 5 s while such a change waits.
