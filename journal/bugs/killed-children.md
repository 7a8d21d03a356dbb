# A child that was killed from outside

**Closed** on [guarded builders](../guarded-builders.md), where the kernel counts each signal from outside. An unguarded builder keeps the second and third rows below, and the manual states what those miss as its limit. The tracepoints are gone.

The connector went with them for a while, in no release. Before Linux 6.15 an unguarded builder then saw no kill at all. It is back (`sandbox/intruders/deaths.go`), finds a step by its init's id, and now also serves root before Linux 6.6. `TestTheConnectorTellsOfTheBriefestChildsDeath` fails without it.
One mechanism would be better than two, but the kernel refuses the connector to containers, and pidfds tell nothing before Linux 6.15.

**Why no design closes the rest.** Take two runs: in one a step sends SIGTERM to its own child, and in the other a stranger does. They differ only in the sender. The kernel tells that to the receiver's handler, to its tracer, and to tracepoints and the audit log, which take privileges. So an unprivileged builder must trace every step, which [gave wrong results](traced-steps.md), or judge both runs alike. If it voids both, a step that uses `timeout` never has a result.

**That left one way, which works.** A tester of the promises saw one SIGUSR1 recorded in 60 of 60 tries, and two SIGKILLs in 29 of 29. Now every fatal signal but SIGPIPE makes a success suspect. The second run, the inquest, is under the tracer, which holds each call that can send a signal (`sandbox/tracer/signals.go`). A death by one that the step never asked for voids the run, as the builder's fault.
The inquest counts only if it agrees with the first run. Otherwise a third, untraced, counts if it agrees with the inquest in its outputs or has no death that the inquest lacked. If the inquest fails, the third counts as it is.
`TestAnUnguardedBuilderSuspectsEveryFatalSignal`, `TestNoNumberOfEqualKillsMisleadsAnUnguardedBuilder` and `TestAnUnguardedBuilderIsNotMisledByTwoKills` show it. Two older tests demanded that a child's SIGABRT is not suspect, and now demand that of SIGPIPE.
At first a held `kill` failed with `EINTR` when an earlier victim's SIGCHLD came, and `kill $all; wait` hung. The tracer now repeats such a call, and an inquest ends after ten times the first run's time and a minute.
It costs a second run for a step whose child aborts or crashes, as in a death test, and a third after a real kill.

The inquest also counts. A call that names one process can end only that, so more deaths than such calls void the run, as in `TestAnUnguardedBuilderIsNotMisledByKillsLikeTheStepsOwn`.
At first all signals shared one count, so the SIGURGs with which Go preempts its threads excused any number of kills. And `setsid` excused every SIGHUP, SIGINT and SIGQUIT, since a terminal might follow. A tester of that fix suspected both. Each signal now has its own count, by the connector and by pidfds, and only unlocking a terminal excuses those three: `TestSignalsOfAnotherKindHideNoKillFromAnUnguardedBuilder` and `TestASessionWithoutATerminalHidesNoKillFromAnUnguardedBuilder`.

A JVM, Node or a shell's trap may handle SIGINT or SIGTERM, and then exit with 130 or 143. Those codes now make a success suspect too, which costs such a step a second run: `TestAnUnguardedBuilderSuspectsAChildThatEndsAsAJVMDoes`.

**What is left.** A signal that the victim handles with any other code, for which `TestAnUnguardedBuilderIsNotMisledByASignalThatIsHandled` is marked, and SIGPIPE. So are two equal kills by a signal that the step can get unasked, such as SIGSEGV, or by one that it sends too, if it signals a group or sends more signals than end a process. Without the connector, the builder also misses a child that dies before the supervisor's next look, which comes later on a loaded machine.

The rest of this report tells how things stood before.

**How it showed.** A person, or a daemon such as earlyoom, killed a child of a step. The step passed over that, as `a | b` does, and its short result was recorded.

**Found by.** The search that opened the round.

**Cause.** Only a process's parent is told how it died. Kills by the kernel for memory are [counted](starved-successes.md), and no others were.

**Fix.** The builder listens to the kernel, which no step can feel (`sandbox/intruders`). Each step's init takes a name of its own, and the step is all that descends from it.

| builder | listens to | and then |
| --- | --- | --- |
| root, or with `CAP_PERFMON` and a readable `/sys/kernel/tracing` | the tracepoint `signal_generate`, which names sender and receiver | discards a success after a signal from outside, and gives a failure another try. SIGCHLD, SIGCONT, SIGURG and SIGWINCH do not count. |
| any other that the kernel allows, from Linux 6.6 and outside containers | the proc connector, which tells the signal that ended a process | runs a successful step again if SIGKILL, SIGTERM, SIGINT, SIGHUP or SIGQUIT ended one of its processes. The second run counts if it has no such death, or the same outputs. Otherwise a third does. |
| any, from Linux 6.15 | nothing. The supervisor looks for a step's processes every 10 to 100 ms, and keeps a pidfd of each, which tells afterwards how it ended (`sandbox/census.go`) | does as in the second row. A builder of the first row heeds this only in a run that lost events. |

**Tests.** `TestAChildThatIsKilledFromOutsideSpoilsTheRun` fails without the fix. `TestASignalFromOutsideIsToldOf`, `TestAStepsOwnSignalsAreNoIntruders` and `TestAnUnprivilegedBuilderRunsAStepAgainAfterAKill` cover new code.
The kills came from the tests, and not from a real earlyoom. `CAP_PERFMON` without root is untested.
`TestAKillIsSuspectWithoutPrivileges` fails without the third row. A builder with no source recorded a killed pipeline's first line before it, and both lines after it.

**Cost.** Without the tracepoints, a step that kills a child of its own, as `timeout` and Python's pools do, runs twice with no fault, and three times if its outputs vary. A wrong result is worse, so that stays.
The tracepoints take three descriptors and 128 KiB for each processor, and a builder that is the last to use them took 0.4 s longer to exit. Each builder hears of every fork on its machine; that cost is unmeasured, as is that of the supervisor's looks, which aim at 0.5% of a core for each step.

**What failed.** The first fix put every step under `ptrace`, and [gave wrong results with no fault](traced-steps.md).
The third row at first compared the number of SIGKILLs with that of the processes which init swept away at the end. A tester hid a kill with `sleep 9 &`, and noting their ids [failed too](kill-taken-for-sweep.md).
I expected the connector to serve any user from Linux 6.6. Under Linux 7.3 it refused an ordinary one with `EPERM`, so its tests keep `CAP_NET_ADMIN`, and no kernel was tried that asks for less.
Seccomp could tell a step's own kills apart by holding them, but a held `kill` can fail with `EINTR`. Process accounting and taskstats take root too, and name no sender, so I did not build them.

## Still open

A kill from outside goes unnoticed:

- by a builder with neither source, before Linux 6.15. From then on, if the process is gone before the supervisor's next look, or if pidfds already take a quarter of its descriptors;
- without the tracepoints, if the process handles the signal, if another signal than those five ends it, if the second run is cut in the same way, or in a third run;
- with only the connector, if the kernel tells of a SIGKILL only after the victim has been reaped, and the step has ended and left other processes behind;
- with the tracepoints in the same ways, in a run for which the kernel [dropped events](lost-forks.md). It keeps about 2,000 for each processor, and what `net.core.rmem_max` allows for the connector. Discarding those runs would repeat steps whenever a machine is very busy.

`TestAnUnguardedBuilderIsNotMisledByTwoKills` showed the second.
Only the receiver of a signal, its tracer and a privileged listener learn the sender. Tracing and holding calls both gave wrong results, so without a capability in the builder's unit no fix is left to try.
