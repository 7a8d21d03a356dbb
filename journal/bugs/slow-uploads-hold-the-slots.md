# Forty uploads behind one slow link hold up every large output

**Found by** a tester of the core. It is open.

**How it shows.** Another user's step with an output of 3 MB took ten minutes to store. Nothing failed, and `status` showed no problem.

**Cause, as read.** A cache node has 64 slots for large writes. Each is kept until its whole file has come, and the line is first come, first served.

**A fix to try.** Keep slots for builders and schedulers, or take one from the slowest holder, whose upload can go on later.

**Test.** `slow_uploads_stop_every_large_output.py`, in `test/known`, is marked.
