# `add-cache` listed a node that the cluster would refuse

**How it showed.** After the upgrade, a cache node of 0.8 became a member. The command then waited for it to copy its share.

**Found by.** A tester of the operator's tools.

**Cause.** The newcomer's probe was checked for its bucket and its credential, but not for its protocol.

**Fix.** The change is refused, by the check that shuts such a member out.

**Cost.** None.

**Test.** `TestACacheNodeOfTheLastReleaseIsNotAddedAfterTheUpgrade`.
