# A follower that lagged reran a test until the build failed

**How it showed.** A test ran eight times for its reports, and the build ended with `cache_unavailable`.

**Found by.** A tester of the core.

**Cause.** The leader answered the rerun, but the follower read its reports from its own copy.

**Fix.** Orders say how far the leader's ledger had come. An evaluation that wanted reruns waits for that before it reads what they left.

**Test.** `TestABuildWaitsForItsCopyToHaveARerun`.

**Cost.** That wait. A leader of release 0.8 does not say how far it has come.
