# The logs of failed attempts and stopped steps

**The problem.** A flaky test showed only the log of the attempt that passed. A hung test's output vanished from the screen when its build was cancelled.

## Failed attempts

A builder already stored each failed attempt's log, and nothing named it afterwards.

| where to name it | outcome |
| --- | --- |
| In the trace entry | Rejected. The trace only grows, its encoding would change, and a step that never passes has no entry. |
| In the ledger's count of a step's failed runs | Rejected. That row is deleted when no build waits for the step. |
| **In the build's timings** | Chosen. They already travel from the cell to the owner and into the cache, and last as long as the build. |

The price is that a failover loses them, as it loses the timings, and that a later hit has only the last log. `logs` says so in both cases.

## Stopped steps

| option | outcome |
| --- | --- |
| The builder stores the log before it reports the stop | Rejected. Every stop for a fair share would wait for the cache, and the report reaches a cell that has forgotten the build. |
| The leader fetches the logs before it ends the build | Rejected. A cancellation would wait for builders. |
| **The builder keeps the log's end in memory, and the build's owner asks for it** | Chosen. It uses the question by which running logs are read, and no build waits for it. |

Those bytes pass through a scheduler, so they are bounded: 32 steps of 256 KiB for a build that did not succeed.
