# A hit reported an object that was bad in the bucket

**How it showed.** An object changed in the bucket, or was deleted. The next build that needed only its digest succeeded, and its output could not be fetched. Under `--retain` that went on for good, since no node watches a backdated folder.

**Found by.** An audit of the known issues, and a tester of the connectors.

**Cause.** A build asked only for the lengths of its first 256 blobs, and took the rest from memory. A gateway remembered whole hits.

**A wrong guess.** This was listed as having no fix, because rot can follow any reading. That excuses only rot after the build.

**Fix.** With a bucket, a build has every blob of its outputs and reports read and hashed before it succeeds, and a gateway every blob of a result. One cache node reads each, and no bytes leave it. What is bad is missing, and is made again as before.
The question is `Has` with `verify` and no receipt. A node of 0.10 answers it too, but reads only the folders in which it expects the blob.

**Rejected.**
- Watching backdated folders too. A watch only shortens the wait, and it would take the collection of those folders for a loss.
- Remembering a reading for some seconds. That is the same bug, but briefer.
- Reading the outputs of all steps. A step that needs one reads it anyway.

**Tests.** `TestAHitReportsNoObjectThatHasRottedInTheBucket`, `TestAHitMakesAgainEachBadFileOfItsOutputsAndReports` and `TestAHitNamesNoObjectThatIsBadInTheBucket`.

**Cost.** Nothing with disks. With a bucket, each success takes a `HEAD` for each blob that it reports, and a `GET` for each chunk. These are builds that only hit, with three cache nodes. The requests were counted at a mock.
The times are medians of three on MinIO, on three processors of a busy machine, so they show only the scale.

| output | requests before | after | time before | after |
| --- | --- | --- | --- | --- |
| one small file | 6 | 2 | 0.05 s | 0.03 s |
| 3,000 small files | 15 | 6,146 | 0.04 s | 1.3 s |
| 100 MB | not counted | not counted | 0.04 s | 0.19 s |

**Limit.** An object can still rot after the build. Nobody then gets wrong bytes, and the same build makes it again. If an output is a source that the bucket cannot read, the build waits a minute for it before its client sends it again.

**That wait has no test yet.** On a real MinIO, a changed byte in the metadata of a source of 1.8 MB cost 68 to 69 s, in five runs of five. A source of 108 KB, or one that a step also read, was mended within a second.
So was each behind a proxy that refused the object's `GET` with 503, or its `GET` and `HEAD` with 500. What else MinIO does there was not traced.
