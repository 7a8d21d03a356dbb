# A scheduler that is added applies its own `no_builder_after`

**Found by** a tester of the operator's tools. It is open.

**How it shows.** All schedulers have it at ten minutes. One is added and gets a cell, whose steps then fail with `no_builder` after a minute.

**Cause, as read.** `add-scheduler` does not copy the setting, and a cell takes it from its host.

**A fix to try.** Send the leader's value with the appointment, or keep it in the ledger.

**Test.** `added_non_voter_shortens_wait_for_builders.py`, in `test/known`, is marked.
