# A fixture that copies a directory and starts a server fails

**Found by** a tester of daily work. It is open.

**How it shows.** CTest passes. The message blames the sources' times.

**Cause, as read.** The setup runs again in its step, and the first run's server still has the port.

**A fix to try.** End all that a run has left before the next.

**Test.** `fixture-that-starts-a-server-fails.sh`, in `test/known`, is marked.
