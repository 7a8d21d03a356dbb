# A starved run was recorded if it exited with 0

**How it showed.** `sort | wc -l` recorded 0 after a full disk or `/tmp`, and a loop recorded a short count after a refused fork. The other way round, a failed step that had written to `/dev/full` made a sound builder drop its cache five times.

**Cause.** The signs of a shortage were read only after a failure, and only at its end. And some limits refused a call, which a step can pass over and its parent never learns of.

**Fix.** A step's own limits now end it, and refuse nothing. `/tmp` has no bound of its own, there is no `RLIMIT_FSIZE`, and the PID namespace has room for at least 4,096 processes past the limit. So a step either gets the true result or is seen past its limit.
Only that `ulimit` had bounded a deleted file that is still open, so the watchdog now counts those (`TestADeletedFileThatIsStillOpenCountsTowardsTheLimit`).

The machine's limits are measured for every run (`builder/shortage`), and `builder/execute/judge.go` decides:

| shortage | measured by |
| --- | --- |
| space and inodes | `statfs` at both ends, and every 1 to 10 ms between, against a reserve |
| the same, between two samples | whether the room could have gone in that time, and the step says so or wrote that much |
| processes | the cgroups' counts of refusals, samples of the machine's and the user's threads, and [the forks between two samples](fork-bursts.md) |
| memory | the count of kills in the builder's cgroup, or else on the machine |

Words alone only earn a failed step another try. So does death by SIGTERM, SIGINT, SIGHUP or SIGQUIT, which used to count as the step's own.

**Tests.** `TestASuccessThatMetAFullDiskIsAFault`, `TestAShortageThatANeighbourCausedCountsAfterItHasPassed` and `TestALimitNeverCutsAResultShort` fail without the fix. `TestARunIsJudgedByWhatWasMeasured` and the tests of `builder/shortage` cover new code.
Kills for memory are tested with files that stand for the kernel's, and not with a real kill.

**Cost.** One kill for memory discards every success that overlapped it. A step can pass its limit on `/tmp` or on one file for as long as the watchdog takes. The measuring was lost in the noise of the benchmark of trivial steps.

**Wrong guess.** That no limit need refuse anything. One `fallocate` can fill a disk before any watchdog looks, so a very large one is still [refused](unseen-refusals.md).
