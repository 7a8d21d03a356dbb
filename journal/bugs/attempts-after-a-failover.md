# A failover between two attempts started their count again

Found by an auditor of the journal. Its other forms were found by reading the code for the fix.

**How it showed.** A step with two attempts failed once, and the leader died while the second was in line. The step could then run three times, and pass at the third. Three more ways gave a build runs that it had not allowed:

- The leader died between a step's last failure and the end of the build, which is long with `--keep-going --detach`.
- A shared step failed during the election. Only the first build to ask again got the failure. For the others it ran again.
- A new build asked for the step before the inherited one did, which set the count to zero.

The count of hand-backs also began again at each failover.

**Cause.** Only a lease carried the count to the next leader, and a failure that nobody had asked for was part of the task, which its first waiter cleared.

**Fix.** The fact `StepStopped` also has the failed runs and hand-backs. Each build whose attempts are used up gets a `FailuresTold`. Until those facts are applied, the builder keeps its report and the step does not run again, so a failure is always in one place that outlasts the leader. A lease's own count makes a repeated report count once. A new leader keeps failures apart from tasks, for each inherited build.

**Tests.** Those in `internal/dispatcher/failures_test.go`.

**Cost.** A fact for each failed run and each hand-back, and one for the builds that fail by it, each of which gets a row. A further attempt waits for one commit, and just after a failover for the inherited builds' wants, up to 10 s. The new fields need protocol 9, so until that has risen a failover can still add attempts. A hand-back that is reported during the election is not counted, since it may have been already.

**What failed.** At first each build had a fact of its own, which wrote its whole record again. A tester of this fix stalled the ledger for over a minute, with 900 failures in 20 builds: 13.7 GiB of writes. `TestToldFailuresRewriteNoRecordAndLastUntilTheirBuildEnds` and `TestBuildsThatShareAFailureShareItsFact` show both halves. The same tester found messages cut to their start after a failover, once a build had 512 KiB of them. It now keeps the 16 MiB that would end it, and builds share them in memory. And a kept failure also reached inherited builds that came to the step only later. It now counts for a build until 1 s after that has stated its wants.

**Rejected.** Keeping the step's row until all its builds have ended. That cannot tell the builds that waited for the run from those that came to the step later, which must run it again.
