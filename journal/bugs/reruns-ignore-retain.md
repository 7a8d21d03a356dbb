# What a brief build makes again stays for the whole retention time

**Found by** a tester of the cache nodes and builders. It is open.

**How it shows.** An output was collected, and a build with `--retain` made it again. It outlasted that build's time.

**Cause, as read.** A rerun's lease has no backdate.

**A fix to try.** Keep it. A later build raises an early stamp anyway.

**Test.** `rerun_ignores_retain.py`, in `test/known`, is marked.
