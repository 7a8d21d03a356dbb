# Forty uploads behind one slow link held up every large output

**Found by** a tester of the core.

**How it showed.** Another user's step with an output of 3 MB took ten minutes to store. Nothing failed, and `status` showed no problem.

**Cause.** A cache node has 64 slots for large writes. Each is kept until its whole file has come, and the line is first come, first served. Batches of small files had the same flaw behind about 110 slow uploaders.

**Fix.** Each direction has [room that is kept for links that have just shown themselves quick](../bytes-in-flight.md#slow-links).

**Cost.** Up to 256 MiB more memory, a new call, and two fields in a pulse. Clients and builders of 0.10 wait as before.

**Tests.** `TestALargeWritePassesSlowUploadersThatHaveEverySlot`, the case "a batch, behind hundreds" of `TestSlowUploadersLeaveRoomInTransitForOthers`, and those in `inflight/kept_test.go`.
The two tests that waiting in line is progress now fill the kept room too, or their writer would not wait.

These tests wait a minute, where the tester's script allowed seconds. That minute only ends a hang. The slow uploaders send nothing until the test is over, so without the kept room the write never gets any, on any machine. With that room shut, both tests of a node failed.
