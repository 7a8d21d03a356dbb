# A slow write to a bucket seemed stalled

**How it showed.** With SeaweedFS behind a link of 256 KiB/s, an upload of 2 MiB ended with "no progress", though its bytes moved.

**Found by.** The first test of a bucket on a real slow link, `TestABucketBehindASlowLink`. A mock had hidden it.

**Cause.** The kernel took much of the request at once. The cache node counts what it hands over, and so saw nothing while that left.

**Fix.** Connections to a bucket hold at most 64 KiB unsent, as those between nodes do.

**Cost.** More system calls for a write. Not measured. A proxy that takes a whole request and passes it on slowly still shows no progress.
