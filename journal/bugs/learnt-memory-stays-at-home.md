# What a command used before does not lead its step to another cell

**Found by** a tester of the core. It is open.

**How it shows.** A step that needs more memory than any builder of its home cell has is tried there first, in every commit.

**Cause, as read.** `task.size` cuts the learnt amount down to what the home cell has.

**A fix to try.** Cut it to what the farm has, and borrow.

**Test.** `learnt_memory_is_ignored_across_cells.py`, in `test/known`, is marked.
