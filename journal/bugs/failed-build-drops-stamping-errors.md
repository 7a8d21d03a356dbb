# A failed build dropped errors of stamping

**How it showed.** A build that failed while the cache took no stamps ended as if its hits and reports were kept.

**Found by.** A review of the design.

**Cause.** `AtFailure` and `retainListed` ignored every error.

**Fix.** The evaluation gives up, so other schedulers try. If none can, the build has `cache_unavailable` after its own failure.

**Test.** `TestAFailedBuildDropsNoErrorOfStamping`.

**Cost.** Such a build may end later.
