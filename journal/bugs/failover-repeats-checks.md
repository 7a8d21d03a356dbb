# A failover runs checked steps once more

**Found by** a tester who recorded clients' requests. It is open.

**How it shows.** Under `--check`, 64 steps took 87 runs through one failover.

**Cause, as read.** Only the evaluator's memory knows which checks have agreed.

**A fix to try.** As for [a division](division-repeats-checks.md).

**Test.** `failover_runs_checked_steps_again.py`, in `test/known`, is marked.
