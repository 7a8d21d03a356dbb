# After its disk was full, a builder failed steps at "0 MiB"

**How it showed.** A disk ran full by shrinking, as one in a shared pool does. With room again, each step that wrote 20 MB there failed with `limit_exceeded`.

**Found by.** The tester who checked a record against the promises.

**Cause.** A full disk makes the builder open a new runner, and each worked out the default of `step_disk_bytes` anew, at the worst time.

**Fix.** The builder keeps the highest default that it has had.

**Test.** `TestABuilderKeepsItsDiskLimitThoughItsPoolWasFull`.

**Cost.** On a disk that has shrunk for good, a step that fills it is the builder's fault until a restart.
