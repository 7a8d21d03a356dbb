# Usage misses a shortage of memory

**Found by** a tester of the dashboard. It is open.

**How it shows.** Steps wait for memory beside free slots. Usage says that the platform was short of builders for "no time", and that more builders were wanted.

**Cause, as read.** `shortage` goes only by busy slots.

**A fix to try.** Count a builder whose memory is taken as busy.

**Test.** `TestUsageShowsAShortageOfMemory` is marked.
