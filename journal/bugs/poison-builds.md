# A build that kills each leader

**How it showed.** An accepted build outlives every scheduler. One that ran a leader out of memory did the same to the next, and again after each restart. With no leader, it could not be cancelled.

**The fix.** The known causes are bounded one by one. This guard is for the next. Each scheduler keeps a file of the builds that it has worked on in the last 2 to 4 s (`scheduler/blackbox`).
At its start it knows whether its last process died of its own doing: Go's crash output is there and names no signal, or a flag says that memory was far past its limit. It tells each leader of its last 16 such deaths.
The leader tries the suspects in groups, and ends the one that alone explains the deaths (`leader/trial.go`).

| option | verdict |
| --- | --- |
| Count the terms that a build has outlived | Not built. Kills from outside and partitions would fail sound builds. |
| A fact before each evaluation | Not built. It costs a commit, and still does not say why a process died. |
| Blame all builds that were at work | Not built. A busy cluster always has others at work. |

**Tests.** `TestOnlyADeathOfTheProcessesOwnIsRecorded` ends real processes in seven ways. `TestOnlyTheBuildsUnderWhichSchedulersKeepDyingAreEnded` has up to 300 builds, and two causes at once.
No test of the project joins the two. One run by script did: three schedulers under `RLIMIT_DATA` of 700 MiB, five kills of the leader from outside, four sound builds, and one of 300,000 steps.
That one failed after 3 deaths and 12 s, and each other step ran once.

**Cost.** A look at the heap every 20 ms, and a small write when the builds at work change. Not measured.

A second run struck the leader with eleven signals, a pause and four full disks, under one sound build. No death was recorded.

**What it misses.** At first it could [blame a bystander](bystanders-of-crashes.md), and [overlook a kill by the kernel](unrecorded-deaths.md). A scheduler that hangs leaves no record. A cause that acts over 40 s after its build's start, or long after that was last at work,
may never be alone. A builder's report that kills a leader is sent again even once its build has ended.
