# A scheduler that returned rolled back to its former machine skipped the 50 s

**How it showed.** All of these had to happen.

1. A scheduler's disk moves to another machine, and the first machine stays up.
2. The leader has reached no witness for 10 s, and tells of an entry that only it and that scheduler have. It then dies, or is cut off.
3. The disk is rolled back unseen to the moment of the move, and starts on the first machine again.
4. The third scheduler has restarted since, and so no longer knows how far the other had come.

The two then elected a leader within seconds, where the manual promises 50 s of looking around.

**Found by.** The work on tests of [the fix](answers-without-witnesses.md) that brought in those 50 s.

**Cause.** The first machine's bookmark said that the disk was up to date, and the disk reached it. So the witnesses stood in for the old leader at once.

**Fix.** A bookmark can only accuse a disk, and never vouches for one. After any restart, a scheduler that neither a leader admits nor all its peers answer looks around for 50 s.

**What would not do.** The first machine sees just what it would see after a restart of the process. A record of the move on other nodes fails too: the moved disk and the leader may have gone on alone, as promise 4 demands.
That leaves time. A bookmark could expire, if no answer without witnesses rested on a scheduler younger than that. It would make a right answer depend on the clocks of two machines, and was not tried.

**Tests.** `TestSchedulerThatReturnsRolledBackToItsFormerMachineLooksAround`. `TestProcessThatRestartsBesideADeadNodeLeadsWithinAMinute` replaces the test of the shortcut.
Two tests with real processes restarted a scheduler beside a dead one on their way to something else. One now restarts it earlier, and the other waits for the leader before it submits.

**Cost.** While one scheduler of three is away, a restart of another leaves the cluster without a leader for 50 s. That took about a second, unless the machine had rebooted. The test counts 50.6 s, inside the 60 s of promise 4.
The wait ends as soon as the absent one answers. A failover, and a restart beside a leader or of all schedulers, take no longer than before.
