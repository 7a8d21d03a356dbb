# Slow readers took a cache node's whole budget

**Found by** a tester of the core.

**How it showed.** With 130 downloads behind one slow link to a lone cache node, reads of over 32 KiB on a sound link got no answer for minutes.

**Cause.** Any connection gets a chunk while there is room, and keeps it until that is sent. Reads had no reserve.

**Fix and cost.** The same as [for uploads](slow-uploads-hold-the-slots.md).

**Test.** `TestAReadPassesSlowReadersThatHaveAllTheRoom`.
