# A step that has a builder kept for it stops nothing in another cell

**Found by** a tester of the core. It is open.

**How it shows.** A user with no slot has a step of two slots, and hung steps fill the other cell. It had not started after 75 s. An `urgent` step of that width stops no `batch` step there either.

**Cause, as read.** A reserved step asks other cells only for room that is free.

**A fix to try.** Let it stand in their lines too, and drop the reservation when a grant comes.

**Test.** `wide_step_stops_nothing_in_another_cell.py`, in `test/known`, is marked.
