# Slow readers took a cache node's whole budget

**Found by** a tester of the core.

**How it showed.** With 130 downloads behind one slow link to a lone cache node, reads of over 32 KiB on a sound link got no answer for minutes.

**Cause.** Any connection gets a chunk while there is room, and keeps it until that is sent. Reads had no reserve.

**Fix and cost.** The same as [for uploads](slow-uploads-hold-the-slots.md).

**Test.** `TestAReadPassesSlowReadersThatHaveAllTheRoom`.

It waits a minute, which only ends a hang. A slow reader's answer sleeps for over three minutes, and the test's two waits come to two at most. So without the kept room the read gets none, on any machine. With that room shut, the test failed.
The answer at first slept for only 64 s, so a slow start could have let the test pass without the fix.
