# The schedulers' capacity, on separate machines

## The question

[Cells](several-cells.md) and owners were built so that the schedulers carry 40 builds a second. One machine of 32 cores has shown 14, with an added p99 of 0.33 to 0.57 s. It cannot show more, since schedulers, cache nodes and stand-ins then share its cores.

**With 1,000 [stand-ins](stand-ins.md), is the added p99 under 1 s at 40 builds a second, and do ten schedulers carry 1.8 times what five do?** If not, what is full?
The same machines also compare one cell with several, and 10,000 stand-ins with 1,000 at 25 builds a second.

The smallest farm for that has ten schedulers of 8 cores, six cache nodes of 4, and twelve drivers of 8, which is 200 cores. The drivers must not be what is full at 72 builds a second.

## The first runs, at b1087555

Voters were always three. The disks of schedulers and cache nodes had a cloud's limits, a round trip took 2 ms, and the hosts took 0 to 30% of the schedulers' processors. Each row is one run of `stand-in-capacity`, with durations × 0.1. Every output was right, and no step ran twice.

| schedulers; cells | builds a second | steps a second offered; carried | added p50; p99, s | cores of each follower |
| --- | --- | --- | --- | --- |
| 5; 6 | 20 | 24,600; 13,900 | 80; 134 | 3.7 to 4.6 |
| 10; by itself | 10 | 12,900; 14,700 | 0.98; 2.62 | 2.3 to 3.7 |
| 10; by itself | 15 | 18,800; 15,200 | 2.91; 9.77 | 3.1 to 4.9 |
| 5; 1 | 7 | | 0.34; 1.15 | 1.1 to 1.8 |
| 5; 1 | 10 | 13,400; 12,100 | 0.99; 2.25 | 1.7 to 2.5 |
| 5; 8 | 7 | | 0.46; 2.43, with an unprovoked election | 1.9 to 2.3 |
| 5; 8 | 10 | 13,400; 14,700 | 1.30; 10.2 | 2.7 to 4.0 |
| 5; by itself, with 10,000 stand-ins | 7 | 9,500; 9,000 | 1.51; 5.24 | 2.4 to 3.0 |

So the capacity was **under 7 builds a second**, twice the schedulers carried no more, and one cell beat eight. We had expected to find the limit between 30 and 50, and began at 20, which wasted the longest run. We did not try 10,000 stand-ins at 25 a second.

| what was full | evidence |
| --- | --- |
| Every follower did the work of every rebuild. | Nine followers each took 220 µs for a step, and four each took 300. Evaluation was 30% of that, collecting garbage 23%, applying facts 18%, and cells 6%. |
| The loops waited for a processor. | The ledger's loop was 0.5 to 0.95 busy on a quarter of a core. A follower allocated 320 MB a second, and each collection took all its cores. |
| Admission closed early, and stayed closed. | At 20 a second it held the builds in flight to about 170, while followers were 56 to 68% busy and seven eighths of the slots idle. |
| Cells were moved about. | In two minutes six were replaced, as silent or lagging, and twelve were moved. |

## The question for the second runs

Each of those has had an answer: a rebuild is identified on few schedulers, hosts of cells evaluate nothing and hear of commits at once, and admission waits longer. **What is the capacity now, with five schedulers and with ten?** Drivers were only 14% busy, so six will do, which makes 152 cores.

## The second runs, at 9a1ce945

Each row is one run, with seed 8104 and durations × 0.1, of 450 builds with five schedulers and 600 with ten. Every output was right, no step ran twice, and no build was refused. The hosts took under 5% from all schedulers but one.

| builds a second | five: added p50; p99, s | steps a second carried | ten: added p50; p99, s | carried |
| --- | --- | --- | --- | --- |
| 7 | 0.23; 0.81 | 8,400 | | |
| 10 | 0.32; 1.20 | 11,200 | 0.42; 1.43 | 12,600 |
| 15 | 0.82; 1.75 | 17,800 | 1.03; 2.34 | 18,400 |
| 20 | 2.09; 6.80 | 20,100 of 22,400 | 2.05; 4.15 | 26,000 |
| 28 | | | 2.88; 7.21 | 28,500 of 31,700 |

So the capacity is **7 builds a second, against a target of 40**. Ten schedulers do not raise it, though they pass 1.4 times as many steps when they are full. The changes went in together, so the farm does not say what each gave.

| what is full | evidence |
| --- | --- |
| One evaluator at a time. | Builds go to an evaluator in runs, so that few repeat a rebuild's work. That one takes 5 to 7 cores while others idle. The slowest builds waited 1.4, 3.3 and 5.7 s for their first compile to be wanted, at 15, 20 and 28 a second. |
| Recording. | The lease's way, the report's way and the commit took 35 to 70 ms at each hop of a median build at 10 a second, and about 200 ms in the slowest. A round trip takes 2. |
| Following the ledger. | A scheduler that does nothing else takes 60 to 90 µs for each step. At 49,000 steps a second that alone is 3 to 4 cores of each. |
| The cells' hosts come next. | Each loop takes 20 to 25 µs for every step of the farm, which is 140 to 170 for each of its own. Seven would be full near 35 builds a second. |

The leader takes 90 to 135 µs for a step, where the target is 40. These machines are about half as fast as the one of 32 cores, and their tunnels take a part of their processors.

## The question for the third runs

Evaluation and the collection of garbage have become cheaper since. **What is the capacity now, with five schedulers and with ten?** It is the second runs' layout, on machines that [a Day](day-on-a-farm.md#the-question-for-the-seventh-run) has finished with.

## The third runs, at 9bacd261

There was time only for five schedulers. They had eight drivers, seed 6474, durations × 0.1 and 450 builds at each rate. Every gate passed, no build was refused, and no evaluation was repeated.

| builds a second | added p50; p99, s | steps a second offered; carried | the leader's µs a step | the busiest loop |
| --- | --- | --- | --- | --- |
| 7 | 0.40; 3.76 | 9,800; 8,700 | 140 | 0.28 |
| 10 | 0.69; 2.90 | 13,800; 11,600 | 107 | 0.42 |
| 15 | 0.57; 1.28 | 22,300; 20,100 | 82 | 0.60 |
| 20 | 6.86; 25.1 | 29,700; 12,600 | 118 | 0.57 |

By the target's measure the capacity is **under 7**, which is worse than in the second runs. These were the Day's machines, and the hosts took 21 and 20% from two of the three voters, one of which hosted cells. In the second runs they took under 5% from all but one.
The p99 fell as the rate rose from 7 to 15, so load is not what set it. At 7 a second, the builds after the first 30 s had a p99 of 0.80 s. At 15 the figures were better than before.

At 20 a second the schedulers carried far less than at 15, though no follower used more than 4.2 of its 8 cores. We do not know whether that was the hosts or the code. **We left only 4 s for listing builds, to save budget, and so got no hops at all.** That was a mistake.
