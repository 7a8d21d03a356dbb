# CI could pass without many of its tests, and open bugs could leave the known issues

**Found by.** An auditor of the tests.

**How it showed.** Without views, guarding or FUSE, whole suites skipped, in CI too. And two wrong results were marked with `KnownLimit`, which the manual's test did not match, so they were not among the known issues.

**Fix.** `TestTheMachineHasViewsGuardingAndFuse` fails in CI on such a machine. `TestKnownIssuesAreTheTestsThatAreExpectedToFail` takes both marks.

**Limit.** The tests of `owns_cgroup` still need a cgroup that CI does not give them, and a few others a recent kernel.

**Cost.** None.
