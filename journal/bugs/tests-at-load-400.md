# Three packages' tests failed on an overloaded machine

**How it showed.** In one run of CI at a load of about 400 on 32 cores, cache nodes in tests did not answer within a minute, two tests of the dashboard waited in vain, and a builder's test said that "the builder runs no step".

**Found by.** That run.

**Causes.**

- The builder's test had a race. A builder can report its own fault just before it calls itself sick, and then hands back the test's next step too.
- Days of tests had left 80,000 bookmarks in `/dev/shm/quarry-0`, and each node looks at all of them when it starts. That is the likely cause of the slow starts, and is not proved. A machine in service has one for each node.
- The dashboard's page fits a change of leader, after which a failed step waited at its gate again. Its logs were gone, so that is a guess.

**Fix.** `requireRecovery` allows that one step to be handed back, and then demands a success as before. The old bookmarks were removed by hand. The product is unchanged, so there is no cost.

**Test.** `TestAStepWhoseDirectoryIsBeingRemovedIsHandedBack` then passed 70 runs. By a second reading, the race is narrowed and not closed: a builder whose own test lasts longer could hand back one more step.

## Waiting for a cluster to start

The harness's wait for a synced cluster failed at once if `status` exited with 69, which that does after 10 s without an answer. So each test that restarts all schedulers asserted that they start within 10 s.
With five copies of one test on three cores of an overloaded machine, they once took 16 s, for no reason that the logs show. Cache nodes were as late, which points at the disk. That exit now counts as "not yet", within the wait's own limit.

## The cache node's tests, and marks

One run of that package failed at a load of 500, and its log is lost. With 30 busy loops and 16 tests at once on three cores, three tests waited in vain for trees to be marked.
The product had two faults that fit. A finished proof had one second for all its last questions, and was thrown away after that. And its marks skipped every node that had lately been slow, even if that was the only one.
So under overload, uploads lost their marks just when they needed them. Nothing wrong could come of it. Both calls now give up only after a lull, and a slow node gets its marks without being waited for.

The case of a paused holder failed once too, with three cells, and its message is lost. It then passed 54 runs, 36 of them beside 24 or 30 busy loops on three cores, and 24 with other delays. Its cause is unknown.
