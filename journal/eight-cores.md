# The tests on 8 cores

**The problem.** The tests were written on 32 cores, and CI now has 8 and 90 minutes. They need about 450 minutes of a processor, of which the end-to-end tests take 115. Nearly all start clusters, and wait at most 150 s for a command. No limit was to change.

| how they ran | outcome |
| --- | --- |
| Eight packages at once, beside other work | The load reached 400, and the end-to-end tests got one core. We stopped it. |
| The end-to-end tests, beside other work | The 80 that mostly wait started their clusters at one instant, and 15 timed out. |
| Four packages at once, the longest first, and 20 end-to-end tests at once | About an hour, at a load of 100. Four tests timed out while they still made progress or waited for others, and one missed a window of 3 s. |
| **The same with four tests in each package, and 14 end-to-end tests, of which six are at work.** Those five run by themselves. | Chosen. It has not been timed as a whole. |

The small machine also showed two real bugs: [one in a client](bugs/answer-at-the-watchdogs-look.md), and [one in Go's generator](bugs/go-index-of-old-files.md). And `.ci/run` had relied on the machine for Autoconf.

**If it gets too slow.** `internal/builder/execute` runs its tests in turn, and its mode without FUSE is ten times slower on a busy machine. It and the end-to-end tests end last.
