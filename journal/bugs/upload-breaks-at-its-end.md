# An upload that breaks while the gateway stores it starts again

**Found by** a tester of the gateway. It is open.

**How it shows.** `QueryWriteStatus` answers 0 from the last byte on. It costs only time.

**Cause, as read.** The blob is stored under the call's context, and dropped with it.

**A fix to try.** Keep it among the broken uploads, or finish without the caller.

**Test.** `upload_that_breaks_at_its_end_starts_again.py`, in `test/known`, is marked.
