# A child that was killed from outside

**How it showed.** A person, or a daemon such as earlyoom, killed a child of a step. The step passed over that, as `a | b` does, and its short result was recorded.

**Found by.** The search that opened the round.

**Cause.** Only a process's parent is told how it died. Kills by the kernel for memory are [counted](starved-successes.md), and no others were.

**Fix.** The builder listens to the kernel, which no step can feel (`sandbox/intruders`). Each step's init takes a name of its own, and the step is all that descends from it.

| builder | listens to | and then |
| --- | --- | --- |
| root, or with `CAP_PERFMON` and a readable `/sys/kernel/tracing` | the tracepoint `signal_generate`, which names sender and receiver | discards a success after a signal from outside, and gives a failure another try. SIGCHLD, SIGCONT, SIGURG and SIGWINCH do not count. |
| any other that the kernel allows, from Linux 6.6 and outside containers | the proc connector, which tells the signal that ended a process | runs a successful step again if SIGKILL, SIGTERM, SIGINT, SIGHUP or SIGQUIT ended one of its processes. The second run counts if it has no such death, or the same outputs. Otherwise a third does. |

**Tests.** `TestAChildThatIsKilledFromOutsideSpoilsTheRun` fails without the fix. `TestASignalFromOutsideIsToldOf`, `TestAStepsOwnSignalsAreNoIntruders` and `TestAnUnprivilegedBuilderRunsAStepAgainAfterAKill` cover new code.
The kills came from the tests, and not from a real earlyoom. `CAP_PERFMON` without root is untested.

**Cost.** With the connector, a step that kills a child of its own, as `timeout` and Python's pools do, runs twice with no fault, and three times if its outputs vary. A wrong result is worse, so that stays.
The tracepoints take three descriptors and 128 KiB for each processor, and a builder that is the last to use them took 0.4 s longer to exit. Each builder hears of every fork on its machine; that cost is unmeasured.

**What failed.** The first fix put every step under `ptrace`, and [gave wrong results with no fault](traced-steps.md).
I expected the connector to serve any user from Linux 6.6. Under Linux 7.3 it refused an ordinary one with `EPERM`, so its tests keep `CAP_NET_ADMIN`, and no kernel was tried that asks for less.
Seccomp could tell a step's own kills apart by holding them, but a held `kill` can fail with `EINTR`. Process accounting and taskstats take root too, and name no sender, so I did not build them.

## Still open

A kill from outside goes unnoticed:

- by a builder with neither source, which logs a warning when it starts. An ordinary user under Linux 7.3 is one, so there the builder's systemd unit needs a capability added;
- with the connector, if the process handles the signal, if another signal than those five ends it, if the second run is cut in the same way, or in a third run;
- with the connector, if the kernel tells of a SIGKILL only after the step has ended and left other processes behind;
- if the kernel drops events because the builder reads none for too long. It keeps about 2,000 for each processor's tracepoints, and what `net.core.rmem_max` allows for the connector. Discarding those runs too would repeat steps whenever a machine is very busy. For the rest of such a run, it [cannot tell whose a signal is](lost-forks.md), and so misses one that cuts two runs alike or hits the third.

`TestAnUnprivilegedBuilderIsNotMisledByTwoKills` shows the second.
