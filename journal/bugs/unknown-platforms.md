# A platform for each step

**How it showed.** A build whose 150,000 steps each named another platform stalled every other build.

**The cause.** Each parked step was compared with one of each of its build's other pools, and every turn of the leader's loop visited every pool.

**The fix.** A build may wait for 256 platforms that no builder has ever had. Such steps cannot run, so this only turns `no_builder` after 60 s into `limit_exceeded` at once.
A turn of the loop now visits only the pools that have had a builder. A tick still visits all. `TestABuildWaitsForFewUnknownPlatforms` shows the limit.

**Cost.** A look-up in a map for each want. Not measured.
