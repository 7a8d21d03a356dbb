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
