# `quarry flaky` counts one shared run for each build

**Found by** a tester who recorded clients' requests. It is open.

**How it shows.** After a failover, two runs were shown as 10 failed and 2 passed.

**Cause, as read.** Runs are told apart by their measured times, which a failover loses.

**A fix to try.** Count from the ledger's facts, which apply once for each run.

**Test.** `flaky_counts_a_shared_run_for_each_build.py`, in `test/known`, is marked.
