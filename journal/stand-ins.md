# Stand-ins, and watched builds

**The problem.** The schedulers must carry 40 builds a second, and real builders and clients for that need over a thousand cores. `tools/schedload` had builders without processes, but its steps were flat, alike and wanted by one build each, and its builders could not survive a failover.
It gave up to 39,900 steps a second, where the farm carried 11,000. A prototype that played Day's history found the farm's limit on one machine. But it was a second program, with its own arrivals and report, and it checked no output.

## The design

Stand-ins are now a way of running `load`'s own workloads. The history, the arrivals, the oracle, the gates, the faults and the sharing among drivers are the same code. Only two things differ: how a commit is prepared, and what submits it.

| question | options | choice |
| --- | --- | --- |
| What does a stand-in report? | The prototype hashed its inputs' digests, which the oracle cannot predict. Making the real bytes would cost 125 KB of hashing a step. | A made-up digest that begins with the toolchain's key. Keys flow through the graph as real ones do, and a build's own two outputs are real, so the gate on outputs is unchanged. The last build's 40,000 steps are checked too. |
| How does it know a source's meaning? | The prototype shared a table with its clients, which ties them to one process. | It knows the first commit's files, and reads anything else from the cache, once for the process. |
| Who seals configure's recipe? | Doing it during the run would make the driver the limit. | Each driver seals its share before the clock starts, and tells the others. |
| Can it be the real builder, with another executor? | That would be best, but the builder's stream is tied to its runner, logs and health. | It has the real table of leases, and its own short stream loop, which must be kept in step by hand. |
| Where do the costs come from? | The prototype had counters of its own, and read `/proc`. | The nodes' metrics, which also work across machines. Release 0.9 has CPU and steps there, but no loops. |
| Which time is measured? | A whole run includes the ramp and the drain. | The second half of the arrivals. |

We left out the prototype's hurried first build, which saved under half a minute, and its switch that gave a small farm a large one's pace of garbage collection. So `stand-in-part`, with 125 builders, collects more often than a cell of a large farm would. `GOGC` can make up for that.
Its script that sorted profiles by functions' names would not have outlived the next change, and `--profiles` with `go tool pprof` takes its place. `schedload --attach` became `load stand-in-actions`. The last figure of `schedload`, for 0.8, was those 39,900 steps a second.

The cases `stand-in-*` of `TestOnARealCluster` replace its one test, which demanded that two builds succeed with exactly one lease for each step. A second reader found them as strict. Those without a fault demand exactly one execution for each new step, and all check every output, which the old test did not. `stand-in-shares` runs there with a tolerance that no share can miss, so that case shows only that the workload runs.

## Watchers

No workload had asked for progress or events, though every real build does one or the other. Now half of a Day's builds have `--key` and `--events`, and the others get a real terminal. `--unwatched` gives the old load.
Reading the command's code showed a cost that we had not expected: with `--events`, it lists *all* of a build's steps at the end. Stand-in clients do so too.

## Fair shares

Four users send 1, 1, 2 and 4 full rebuilds at once. Their slot time comes from the steps' starts and nominal durations. Steps are not stopped for fairness at once, so the check begins when those have ended that started before the last user came.
It ends when a user has less than a share of compiles left. On 8 stand-ins, over any 4 s, users held 0.997 to 1.003 of a share.

## Wrong turns

- **The ledger's loop seemed the busiest at any load:** 0.56 at 1,200 steps a second, in a process that used 0.48 cores. It waits for its own syncs, and its batches grow to fill that wait. Leaving out the log's syncs was not enough, since the watermark is synced beside it. The metric now leaves out the time in which either is under way.
- **Links seemed slow,** by up to 0.2 s. A stand-in stored its one real program after the step's duration. It now does so meanwhile.
- **Builds of 70 steps failed** with `cache_unavailable`. A scheduler looks for every output of a build with up to 256 steps, and for those of all hits in a new period of retention. So stand-ins refuse small builds and `--retention`. Whatever makes schedulers look for more outputs will break them too.
- **A killed leader takes its counts along,** so a window with a fault showed too few steps. Such a window now gives no costs.

## What has been run

Only small sizes, on four cores of a busy machine, so these are counts and no speeds. With 200 stand-ins, release 0.9 ran 40 builds of 40,000 steps, with 48,263 executions for as many steps.
A Day of 30 builds met each of these once: a killed leader, a paused one, a killed follower, a paused one, a restart of all schedulers, and a killed cache node. No build failed, and no step started again.
