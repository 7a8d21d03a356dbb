# A stream of small builds kept a large one in line

**Found by** a tester of overload, before the line was released.

**How it showed.** One scheduler of 256 MiB carried ten builds of 1,000 steps a second, each of 30 s. A build of 1,100 steps, which takes a second alone, had no answer in 120 s, while 910 later ones succeeded.

**Cause.** Small builds count in the memory of [the line](../the-line.md), but never stand in it. So they retook all that came free.

**Fix.** They count for half of that memory at most, also against their own user's part. The line always has the other half.

**Cost.** Builds may hold that much more, from the memory that is kept back.

**Test.** `TestAStreamOfSmallBuildsLeavesMemoryForTheLine`.
