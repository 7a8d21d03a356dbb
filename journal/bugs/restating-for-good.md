# After a move or an election, each want searched all waiters of its step

**Found by.** A reviewer of the design, by reading and with a benchmark.

**How it showed.** With 1,000 builds on one rebuild, a step cost its cell about 35 times as much after their evaluator had changed. The cell then seemed silent and was replaced, which fed the collapse under overload.
A probe also showed the reverse: a want that came just before the word that a build restates was later taken twice, so the step counted as two and was answered twice.

**Cause.** A build could repeat a want only once its flag `restating` was set. Nothing cleared that, and nothing could, since no message says that the restating is over. With the flag, a build inherited no group, and each want went through the step's waiters.

**Fix.** A build's wants are a set, and the flag is gone. Each task has a serial, and each build a sparse bitmap of them, in pages of 256. No serial is used twice, so the end of a task touches no set.
Owners still send the flag, because the cells of 0.10 need it.

Two other sets were weighed and not built. A bitmap of builds in each task takes 625 bytes for every task once there are 5,000 builds, even if they share nothing. A map of tasks in each build takes a hash and over 8 bytes for each want, which groups exist to avoid.

**Figures.** `BenchmarkInheritedRebuild` with 9,000 steps in groups, in µs for each step, joining included. Each is the range of two runs on four cores of a busy machine, so trust only the large ratios.

| waiters of a step | 30 | 300 | 1,000 |
| --- | --- | --- | --- |
| before, with the flag set | 46 to 70 | 731 to 741 | 4,593 to 4,912 |
| before, without it | 20 to 24 | 51 to 57 | 120 to 126 |
| after, for any build | 19 to 23 | 59 to 64 | 131 to 139 |

**Tests.** `TestAWantThatIsStatedAgainChangesNothing` and `TestAnActionThatWasWithdrawnCanBeWantedAgain`. `TestWantsInGroupsHaveTheEffectOfSingleOnes` now repeats wants without announcing that.

**Cost.** About 10 to 25 ns for each want, 8 bytes for each task, and from one bit to about 50 bytes for each want. A step still costs more the more builds wait for it.
