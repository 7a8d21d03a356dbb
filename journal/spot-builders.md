# Builders that are taken away

## The problem

SIGTERM killed a builder's steps, and each such loss counted. After two, a step of one slot took a whole builder. With half of the builders replaced each minute, 34 of 40 long steps were unfinished after 18 minutes.

## The choices

**Whatever a leaving builder loses is handed back.** That goes by the flag in its state, and not by a kind of report. So it also covers a machine that is switched off within the grace, and a shutdown that signals the steps themselves.
The count of 20 is the leader's own, as that of losses is, and starts again at a failover.

**Halving parts steps, and takes no slots.**

| option | |
| --- | --- |
| A step takes twice the slots at each loss. | Simple, but under churn that idles half of the farm, and then three quarters. Not built. |
| Suspects run only on a quarter of the builders. | Under churn nearly all steps are suspects, so the rest idles. Not built. |
| **At most half of the steps that were lost together share a builder.** | Others fill the slots. |

Five tries are too few to single out one of 32 by halving. So the last still has a builder to itself, which is what keeps an innocent step from failing. Only a quarter of the builders may be given over to that.
The cost: a step that kills builders now takes its neighbours' runs along four times, and not twice.

| 32 long steps, on one builder of 32 slots after two losses | side by side |
| --- | --- |
| before | 1 |
| after | 16, and 16 others beside them |

**Age counts in doublings,** from 10 s. With exact ages, all repeats would crowd on the one oldest builder. Whether old spot machines really outlast young ones depends on the cloud, and was not measured. The rule does find the permanent builders of a mixed farm.
