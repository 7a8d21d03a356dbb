# A pin without a list kept full disks full

**How it showed.** The cache's disks filled while a pinned build ran. Nothing was collected until it was unpinned.

**Found by.** A tester of the core.

**Cause.** The first renewal stores the build's answers and its list, and a full disk has room only for stamps. So the pin held the horizon back. The same bug had been mended for buckets alone.

**Fix.** If a renewal fails beside a full node, the build is surveyed and stamped without storing anything. The pin stays due, and gets its list once there is room.

**Cost.** A survey in each period, for as long as the disks are full.

**Test.** `TestAPinWithoutAListKeepsNoFullDiskFull`.
