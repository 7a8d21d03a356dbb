# A builder's pause counts towards a fetch's timeout

**Found by** a tester of the cache nodes and builders. It is open.

**How it shows.** A builder was paused during a download, and the build failed with `fetch_failed`.

**Cause, as read.** A fetch has deadlines on the clock, while a step with `run` leaves stalls out.

**A fix to try.** Use the sandbox's timer for both.

**Test.** `paused_builder_times_a_fetch_out.py`, in `test/known`, is marked.
