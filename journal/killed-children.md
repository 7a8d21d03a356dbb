# A child that was killed from outside

**How it showed.** A person, or a daemon such as earlyoom, killed a child of a step. The step passed over that, as `a | b` does, and its short result was recorded.

**Found by.** The search that opened the round.

**Cause.** Only a process's parent or tracer learns how it died. Kills by the kernel for memory are [counted](starved-successes.md), and no others are.

**Fix.** The supervisor escorts each step with `ptrace` (`sandbox/tracer/escort.go`). A signal names its sender, whose id is zero if that is outside the step. SIGKILL does not, so a seccomp filter holds each call that sends it, and notes whom the step itself kills.
After a signal from outside, a success is discarded, and a failure gets another try. Signals that only pause a process or tell it news do not count.

| a step that | still works, because |
| --- | --- |
| uses gdb, strace or LeakSanitizer | the escort lets go of each thread that they ask for |
| stops a process, and waits for the state `T` | the escort lets go of that too, unless the step is observed |
| installs a seccomp listener, of which a process can have only one | it is ended, and runs again without an escort |
| waits in a call when a child ends | the call is [repeated or finished](cut-transfers.md) |

**Tests.** `TestAChildThatIsKilledFromOutsideSpoilsTheRun` fails without the fix. `TestASignalFromOutsideIsToldOf`, `TestAStepsOwnSignalsAreNoIntruders`, `TestDebuggersAndSanitizersWorkInAStep` and `TestAStepCanHaveASeccompListenerOfItsOwn` cover new code.
I also ran Go, Java, Node, make, Python's pools, AddressSanitizer and ThreadSanitizer with and without an escort. The kills came from the tests, and not from a real earlyoom.

**Cost.** On three cores of a busy machine, `BenchmarkLatency/bare` went from 1.2 to 1.8 ms a step, and a loop of 2,000 `/bin/true` from 1.4 to 1.9 s. Each running step takes two threads of the supervisor.
A step with a listener of its own starts twice. A step that has the kernel send SIGKILL by `F_SETSIG`, or as a child's exit signal, looks killed from outside on every run, and fails.

**What failed.** The first escort made `python3 -u` print 65,537 of a million bytes, with no fault at all, and took every timeout for a kill from outside.
I did not build the other ways. The proc connector serves only the machine's first namespaces, and names no sender. Comparing with a second run would run each step twice that kills a child of its own.

## Still open

A kill from outside goes unnoticed:

- in a step without an escort: on arm64, with `kernel.yama.ptrace_scope` at 3, under a builder that is being traced or whose container has a seccomp listener, and in the second run above;
- in a process that the escort has let go, and in what that starts;
- for SIGKILL, in a process with a hard `ulimit -t`, at which the kernel sends the same signal, or one that the step has itself named for SIGKILL: by its id or group, by `kill -9 -1`, by a timer, or for its parent's death;
- for other signals, in a process that takes them by `sigwait` or `signalfd`, which no tracer hears of.

`TestAChildWithATimeLimitThatIsKilledFromOutsideSpoilsTheRun` shows the third.
