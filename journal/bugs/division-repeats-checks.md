# A division runs checked steps once more

**Found by** a tester who recorded clients' requests. It is open.

**How it shows.** Under `--check`, 96 steps took 108 runs through one slow division.

**Cause, as read.** A rerun that ends before its build has asked again is recorded for nobody.

**A fix to try.** Have the ledger note an agreeing rerun for the builds that its result names.

**Test.** `division_runs_checked_steps_again.py`, in `test/known`, is marked.
