# Cache nodes refused a bucket that was still starting

**How it showed.** SeaweedFS and a cluster were started together, on a busy machine. All cache nodes exited with "cannot read an object".

**Found by.** The recorded check, whose cluster never came up.

**Cause.** SeaweedFS took the write of a node's probe, and broke off its answers to the read. The node gave up after four of those, though that step has a minute.

**Fix.** It tries again for that minute.

**Test.** `TestANodeWaitsForABucketThatCannotReadYet`.

**Cost.** A bucket that can read nothing is refused a minute later.
