# A pin, a failover or a division lost the logs of attempts and of stopped steps

**How it showed.** `logs --attempt 1` printed a log, and exited with 2 after the leader was killed, or after a division with no fault at all. A pinned build lost such logs when its retention time ended, and those of its stopped steps too.
For a stopped step, `logs` then printed nothing, and exited with 0.

**Found by.** An audit of the claims, a tester of the cache nodes and builders, and a tester who recorded clients' requests.

**Cause.** Only the cell's task named those logs, and later only the build's timings. A new epoch began with none, a new owner had no timings, and a pin stamped the timings as one file.

**Fix.** [The ledger names them](../logs-of-attempts.md): in the entry, the failure, or the record of a build that ended first. Builds and pins keep all that those name. A pin also follows the timings, for the builds that 0.10 stored.
A failure that comes just too late for its build's result keeps its log in the same way. `logs` exits with 2 where it lacks a log, also while a running step's builder does not answer.

**Wrong guess.** I first meant the cell to carry the attempts from epoch to epoch, beside its counts. The ledger sees every fact that needs them, so it is the one place where no takeover has to be thought of.

**Tests.** `TestTheLogsOfFailedAttemptsOutlastAFailoverAndADivision`, `TestTheNextLeaderKeepsTheLogsOfABuildThatHasJustBeenCancelled`, `TestAPinKeepsTheLogsOfAttemptsAndOfStoppedSteps` and `TestLogsFailsForALogThatItLacks`. The ledger's rules have theirs in `ledger/state/stops_test.go`.

**Cost.** One more fact for each failed build, and a new trait in the stored form of an entry, from protocol 11 on. `logs` of a step that was silent when its build ended exits with 2, since that cannot be told from a builder that has restarted.

**Marked.** A stopped step's log is lost if its builder dies before it is stored, even if `logs` has shown it. `TestAStoppedStepsLogOutlastsItsBuilder` shows that.
