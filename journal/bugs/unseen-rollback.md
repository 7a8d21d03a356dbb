# A disk that is rolled back unseen (open, and no fix is possible)

**How it shows.** A scheduler's disk returns to an earlier image, with its inodes and times, and its machine has lost power. No node that knows better is in reach. The cluster goes on, without the builds that it accepted after the image was made.

**Why it cannot be fixed.** Take two runs. In the first, the nodes stop when the image is made, and start again later, while some others stay down for good. In the second, they go on after the image, accept a build, and are rolled back, while the same others are out of reach.
At the last start, the nodes in reach have the same disks, the same empty memory and the same messages in both runs, so they must act alike.
Promise 4 makes them go on in the first. So they go on in the second, which breaks promise 5. If they waited in the second, they would wait for ever in the first.
Only a counter outside every disk image could tell the runs apart, and Quarry cannot assume that a machine has one.

**What is done instead.** Every sign that can exist is used, and a restart looks for a node that knows better for 50 s; see [old disks](../old-disks.md). Two histories that meet are both kept, with an alarm.

**Test.** `TestABuildOutlastsARollbackThatNobodySees`, which is expected to fail. It rolls back the only scheduler and the only witness.
