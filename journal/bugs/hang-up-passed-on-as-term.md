# ninja's commands got SIGTERM after a hang-up

**How it showed.** A script's trap for SIGTERM ran, in place of that for SIGHUP.

**Found by.** The full CI.

**Cause.** The fix for stalled readers made a hang-up cancel the command without a cause, and the signal is read from that.

**Fix.** It has that cause again.

**Cost.** None.

**Test.** The script `interrupt_reaches_a_script`.
