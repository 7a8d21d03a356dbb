# Each new epoch starts the wait for a builder again

**Found by** a tester of the core. It is open.

**How it shows.** A build names a platform that nobody has, and the farm is divided every 40 s. The build does not end.

**Cause, as read.** The time without a builder is counted by the epoch's clock.

**A fix to try.** Keep it in the step's row of counts, or state it with the want.

**Test.** `new_epochs_put_off_no_builder.py`, in `test/known`, is marked.
