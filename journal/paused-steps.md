# A pause cut a write short

**How it showed.** A builder and all its descendants got SIGSTOP, and later SIGCONT. `python3 -u` was printing into a full pipe, and 65,537 of its million bytes were recorded.

**Found by.** A tester of steps under faults.

**Cause.** A stop ends a waiting `write`, which returns what it has done so far. A program without handlers may never check that.

**Fix.** A success is discarded if a process of the step was stopped from outside. A builder that [has the tracepoints](killed-children.md) sees each such signal. Any other, and one that has [lost events](lost-forks.md), asks whether the step's init was stopped, which no step can do to it.

**Tests.** `TestAPauseSpoilsTheRun` and `TestAPauseSpoilsTheRunOfAnUnprivilegedBuilder` fail without the fix.

**Cost.** Each such pause counts as a fault of the builder. Without the tracepoints, so does one that reaches init and not the step.

## Still open

A pause goes unnoticed if a cgroup's freezer makes it, as `docker pause` does, or a debugger from outside. Neither sends a signal, and I tried neither. Without the tracepoints, so does a stop that leaves init out.

`TestAPauseOfOneProcessSpoilsTheRunOfAnUnprivilegedBuilder` shows the last.

**A flaw of the tests.** They looked for the step in the builder's first work directory, which may be an idle one, and so failed about once in six under load. A second reader found that. They now search all.
