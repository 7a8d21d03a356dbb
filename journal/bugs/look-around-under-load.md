# On a busy machine, the 50 s of looking around passed the minute

**How it showed.** Two of three schedulers restarted, and each got the processors half of the time. `wait` gave up after 60 s without a leader, although a majority was up and connected.

**Found by.** The work on [moved schedulers](moved-scheduler.md), which made that wait common. `TestWholeClusterCrashes` took 60 s under load.

**Cause.** The wait was counted in ticks, and a busy node drops ticks, so that it blames nobody for its own delays.

**Fix.** The look around counts dropped ticks too, up to a second at a time, since a node that was paused for longer has not looked. Its last second, in which the witnesses are asked, still goes by ticks alone.

**Test.** `TestABusyNodeCountsDroppedTicksWhileItLooksAroundButNoPause`. With real processes that were stopped for 120 ms of every 240, `wait` succeeded after 51 s.

**Cost.** A busy node asks its peers less often in the 50 s.
