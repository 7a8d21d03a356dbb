# `quarry compare` with a build that 0.9 pinned lists every inner step

**Found by** a tester of the operator's tools. It is open.

**How it shows.** Each step of an inner recipe shows as removed and added.

**Cause, as read.** That release stored its lists without routes.

**A fix to try.** Match a step that has no route by its name.

**Test.** `compare_with_an_old_pin_lists_every_step.py`, in `test/known`, is marked.
