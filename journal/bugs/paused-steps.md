# A pause cut a write short

**Closed** on [guarded builders](../guarded-builders.md), where the kernel counts each stop and each debugger from outside, however brief. Only root can still freeze a step alone, in another cgroup. For unguarded ones the manual states it as a limit.

**Why no design closes that.** The kernel tells of a stop to the process's parent, which is part of the step, to its tracer, and to tracepoints, which take privileges. [Tracing gave wrong results](traced-steps.md). The proc connector has no such event, and a pidfd's `waitid` serves only the parent. After SIGCONT, all that is left in `/proc` is a count of switches, as after any wait. Nor can the stop be forbidden: a process may signal any other of its user's.

**What that proof overlooked.** The parent of a step's first process, and of each orphan, is the cell's init. That now keeps its SIGCHLD, which tells of a stop even after the process has ended, and the run is then suspect. And the connector does tell of each debugger that attaches, which voids the run. Before Linux 6.11 the looks saw no stop at all, and now read the step's own `/proc`; no such kernel was at hand to try that.
`TestABriefPauseOfOneProcessSpoilsTheRun` and `TestAnUnguardedBuilderHearsOfTheBriefestDebugger` show the first two. They cost init one call for each child that it reaps.

**What is left** is a stop of under 0.1 s of any other process, for which `TestABriefPauseOfAChildSpoilsTheRun` is marked. Two more ways were tried:

| way | outcome |
| --- | --- |
| Start the step with SIGCONT blocked, which then stays pending as a mark | dash and make unblock it for their children. And a Perl script's own handler for it never ran, so it would change results. |
| The kernel's software counters, which an ordinary user may open for a child | All ten read the same with a stop and without. Those that include the kernel's own work are refused. |

The rest of this report tells how things stood before.

**How it showed.** A builder and all its descendants got SIGSTOP, and later SIGCONT. `python3 -u` was printing into a full pipe, and 65,537 of its million bytes were recorded.

**Found by.** A tester of steps under faults.

**Cause.** A stop ends a waiting `write`, which returns what it has done so far. A program without handlers may never check that.

**Fix.** A success is discarded if a process of the step was stopped from outside. A builder that [has the tracepoints](killed-children.md) sees each such signal. Any other, and one that has [lost events](lost-forks.md), asks whether the step's init was stopped, which no step can do to it.

From Linux 6.11 the supervisor also [looks at each process](killed-children.md). One that is stopped makes the run suspect, as a kill does, and one that a debugger from outside holds at two looks spoils it. One look could meet a tracer of the step's own that is just letting go, as in `TestATracerThatIsLettingGoIsNoDebugger`.
A cgroup's freezer, as under `docker pause`, sends no signal. But it ends an `epoll_wait` with `EINTR`, so the supervisor keeps a thread in one, with all signals blocked, and counts those (`sandbox/pauses.go`).

**Tests.** `TestAPauseSpoilsTheRun`, `TestAPauseSpoilsTheRunOfAnUnprivilegedBuilder`, `TestAStopIsSuspectWithoutPrivileges`, `TestADebuggerFromOutsideIsAPause` and `TestAPauseOfTheSupervisorIsTheSteps` fail without the fix.
The last uses SIGSTOP. It also passed once with the freezer of each version of cgroups, which no test in the suite uses.

**Cost.** Each such pause counts as a fault of the builder. So does one that reaches only the supervisor or, without the tracepoints, only init. Without them, a step that stops a process of its own may run twice. Each step wakes the counting thread twice, which is unmeasured.

**A flaw of the tests.** They looked for the step in the builder's first work directory, which may be an idle one, and so failed about once in six under load. A second reader found that. They now search all.
