# One Bazel's small uploads make a gateway grow by gigabytes

**Found by** a tester of the gateway. It is open.

**How it shows.** 1,500 files of 1 MB took 1.7 to 3 GiB.

**Cause, as read.** An upload of up to 1 MiB stays in memory, and counts as nothing while it waits for its client.

**A fix to try.** Take that memory from the budget, and move the upload to a file when there is none.

**Test.** `small_uploads_fill_a_gateways_memory.py`, in `test/known`, is marked.
