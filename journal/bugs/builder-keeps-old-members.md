# A builder kept its last cluster's members

**How it showed.** After a restore, a builder with a new credential never joined. It kept calling the old cluster's schedulers.

**Cause.** It preferred the list in its directory, whose revision was higher than the new cluster's.

**Fix.** The [directory's mark](node-deletes.md) names the cluster, and a builder drops the list when that differs. A released builder's directory gets its mark at the first start, so upgrade before you restore.

**Test.** `TestABuilderForgetsTheMembersOfItsLastCluster`.

**Cost.** None.
