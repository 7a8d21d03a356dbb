# One builder's death sends a last attempt back to where the step failed

**Found by** a tester of the core. It is open.

**How it shows.** The second attempt of a test runs in another cell, whose builder dies. It is repeated on the defective builder at home, though that cell has another which is idle.

**Cause, as read.** `untriedIn` takes the lender's living builders, and subtracts each that was tried, the dead one too.

**A fix to try.** Send the tried names with the request, and let the lender say whether it has another.

**Test.** `dead_builder_hides_a_sound_one.py`, in `test/known`, is marked.
