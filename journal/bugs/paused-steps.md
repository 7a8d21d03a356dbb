# A pause cut a write short

**Closed** on [guarded builders](../guarded-builders.md), where the kernel counts each stop and each debugger from outside, however brief. Only root can still freeze a step alone, in another cgroup. For unguarded ones the manual states it as a limit.

**Why no design closes that.** The kernel tells of a stop to the process's parent, which is part of the step, to its tracer, and to tracepoints, which take privileges. [Tracing gave wrong results](traced-steps.md). The proc connector has no such event, and a pidfd's `waitid` serves only the parent. After SIGCONT, all that is left in `/proc` is a count of switches, as after any wait. Nor can the stop be forbidden: a process may signal any other of its user's.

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

## Still open

A pause goes unnoticed if it is too brief for those looks, or the kernel is older than 6.11, and either a debugger makes it, as `strace -p` does, or it leaves init out on a builder without the tracepoints. Such a builder also misses a stop that cuts two runs alike.
So does any builder miss a freezer for which somebody moved a step's process to another cgroup.

`TestABriefPauseOfOneProcessSpoilsTheRun` shows a brief stop. The kernel tells of one only to the process's parent, its tracer and a privileged listener, and keeps no count. [Tracing failed](traced-steps.md), so no fix is left to try.

**A flaw of the tests.** They looked for the step in the builder's first work directory, which may be an idle one, and so failed about once in six under load. A second reader found that. They now search all.
