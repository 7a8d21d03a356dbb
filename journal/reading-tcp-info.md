# What reads `TCP_INFO`, and what needs it

About 1,100 lines of `rpc` and `cache` read the kernel's word on a connection. Each part was checked against the fault that it was written for. This rests on those reports' measurements: no part was taken out and tried again.

| part | without it |
| --- | --- |
| `Path.Silence`, the cache's pulses | [Transfers that moved were given up](bugs/slow-transfers.md). |
| `patientConn` and its meters, `failover`'s flows | [1 of 8 long answers ended](bugs/slow-answers.md) at 200 to 300 kbit/s, against 14 of 14. |
| the cache's rates, `Path.Received` and `Sent` | A narrow link carried [twice the bytes](bugs/slow-answers.md) of a read, and [1.4 times](second-office.md) those of a write. |
| `Path.LosesPackets`, `HasBadLink` | [A bad link cost 22 s](bugs/links-under-overload.md) on an overloaded builder, against 6. |
| `Path.Backlog` | A builder [could not tell of its full uplink](bugs/measured-links.md). |
| `Path.RoundTrip` | [A leader behind a slow link stayed](bugs/slow-leader-stays.md). |

So all stay. One simpler rule was weighed: never hedge a transfer whose bytes move. It would delete the rates, but one node at 250 kbit/s would then hold a read of 4 MB for two minutes.
