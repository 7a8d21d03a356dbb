# A failover hides a flaky test

**Found by** a tester who recorded clients' requests. It is open.

**How it shows.** A test failed before the leader died and passed later, and `quarry flaky` does not list it.

**Cause, as read.** A build that outlives its owner has no timings of an earlier failure.

**A fix to try.** As for [a shared run](flaky-counts-a-run-many-times.md).

**Test.** `failover_hides_a_flaky_test.py`, in `test/known`, is marked.
