# A scheduler that returns rolled back to its former machine skips the 50 s

Open. It lies inside the one exception, and only shortens the wait.

**How it shows.** All of these must happen.

1. A scheduler's disk moves to another machine, and the first machine stays up.
2. The leader has reached no witness for 10 s, and tells of an entry that only it and that scheduler have. It then dies, or is cut off.
3. The disk is rolled back unseen to the moment of the move, and starts on the first machine again.
4. The third scheduler has restarted since, and so no longer knows how far the other had come.

The two then elect a leader within seconds, where the manual promises 50 s of looking around. If the old leader returns, the alarm is raised.

**Cause.** The first machine's bookmark says that the disk was up to date, and the disk reaches it. So [the witnesses stand in at once](answers-without-witnesses.md).

**Why it is not mended.** The first machine sees just what it would see after a restart of the process. So the only cure is to wait 50 s after every restart beside an absent scheduler, which now takes about a second.
Letting a bookmark expire would narrow the case, and not close it.

**Until then,** reboot a machine, or delete its `/dev/shm/quarry-*`, before a scheduler's disk comes back to it.

**Test.** `TestSchedulerThatReturnsRolledBackToItsFormerMachineLooksAround`, marked as a known bug.
