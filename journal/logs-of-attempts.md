# The logs of failed attempts and stopped steps

**The problem.** A flaky test showed only the log of the attempt that passed. A hung test's output vanished from the screen when its build was cancelled.

**The first design** named both kinds in the build's timings, since those already travelled from the cell to the cache. But timings are a convenience, and [all that loses them lost the logs](bugs/logs-named-only-in-timings.md).
The rule now is that whatever a command can show of a build is reachable from a fact of the ledger.

## Failed attempts

| where to name the log | outcome |
| --- | --- |
| In the build's timings | Lost by a failover, a division and a pin. |
| In a row for each build that waits | Rejected. After a failover, a failure comes before its builds have asked again. And 1,000 builds would write 1,000 rows. |
| In a row for each attempt, kept for ever | Rejected. Nothing says which series of attempts a failure belongs to, if several builds have run the step. |
| In the cell's task, handed on from epoch to epoch | Rejected. It needs a case in each of the ways in which a task is adopted. |
| **In the step's row of counts, and from there in its entry or its failure** | Chosen. |

A failed run was a fact already, so the fact only gains that attempt. The ledger gathers the attempts, and copies them when it records the entry, a told failure or the build's end. The cell remembers nothing more.
The first design had rejected the row because it is deleted when no build waits. Its attempts now stay for five minutes longer, which covers a build that ends between two attempts.

A step that passes at its first attempt costs no fact, no byte on disk and no work on the leader's loop. An entry in memory has 24 bytes more. A failed attempt takes about 70 bytes of the trace.

## Stopped steps

| option | outcome |
| --- | --- |
| The builder stores the log before it reports the stop | Rejected. Every stop for a fair share would wait for the cache, and the report reaches a cell that has forgotten the build. A step that goes on for another build is never stopped. |
| The leader fetches the logs before it ends the build | Rejected. A cancellation would wait for builders. |
| The build's owner asks the builders a second after the end | The first design. A failover in that second lost them, and so did the owner's death. |
| The cell proposes a fact as it drops the build | Rejected. The cell may die with the leader, between the two facts. |
| **The ledger lists the failed builds that are not yet wound up, and whoever leads does that** | Chosen. No build waits for it, and `logs` waits while the build is on the list. |

The leader asks the cells which steps were running, and the builders for the ends of those logs, which they keep in memory. It stores them for the build's user, and records them in the build's record.
A cell of a new epoch does not know. The leader then asks all builders which logs they have, and evaluates the build to see which of those are its own. The builders are asked once for all the builds that a failover has left. The ledger counts the evaluations and allows two, or a build that crashes schedulers would meet every next leader.

Those bytes pass through the leader, so they are bounded: 32 steps of 256 KiB for a build, and 128 logs at a time. Each failed build costs one more small fact.

## Reruns

A tester of this change found that a step which a build ran *again*, after collection or for `--check`, gave the first run's attempts, since those are the entry's. A rerun's failed attempts are in no fact. So if the build's timings show that it ran a step whose entry is older, `logs --attempt` goes by those. `TestAStepThatIsRunAgainHasTheAttemptsOfThatRun` shows it. A failover loses them, as it lost all attempts in 0.10, and the command then gives the entry's, whose note names their builder.

## What is left

A stopped step's log is on one builder until it is stored, which takes about one round trip. If that builder dies first, or stops 64 more steps that have printed something, `logs` says that it has none.
