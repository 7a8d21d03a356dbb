# A new epoch sends a next attempt to the builder on which the step failed

**Found by** a tester of the core. It is open.

**How it shows.** A test has failed on a defective builder, and waits for a sound one of another cell. After a restart of a scheduler or a division, its last attempt starts on the defective one, and the build fails.

**Cause, as read.** The ledger keeps where it failed, but only one of the ways into the line asks for another cell's builder. A want that is stated again takes another way.

**A fix to try.** Ask whether the farm has an untried builder at the one place where a lease is chosen.

**Test.** `new_epoch_sends_next_attempt_to_same_builder.py`, in `test/known`, is marked.
