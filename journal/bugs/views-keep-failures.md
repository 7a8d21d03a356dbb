# The leader kept the failures of builds that were asked about

**Found by** a tester of the limits.

**How it showed.** With a `memory_bytes` of 512 MiB, an idle leader held 1 GiB.

**Cause.** A kept view's weight left out its failures.

**Fix.** It counts them. `TestKeptViewsAreWeighedWithTheirFailures` shows it.

**Cost.** Fewer such views are kept.
