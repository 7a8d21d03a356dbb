# One line at each evaluator

**Outcome.** A large build waits before it opens its large recipe, until its evaluator has processors and memory, and the cells have taken the wants of those before it. With admission by that line, twice the capacity no longer collapses. Accepted builds still wait longer than the aim of 5 s, and thousands behind one step still take longer than they should.

## The problem

Every accepted build began at once. Under overload each got a thinner slice of the processors, they evicted each other, and [the schedulers carried less the more they were offered](overload.md).

## The design

- The graph asks before it opens a recipe that takes the build past 1,024 steps. After a no, that recipe is stalled as if it had to be fetched, and none of its pages is. So a configure step and a small build never wait, and nothing has to be predicted.
- A build that leaves the line has a *place* until it has walked its graph, and its wants are on their way. One more may work than there are processors. Only one may while the builds that are under way queue for those.
- The line gives out half of the builds' memory, and three quarters of that for wants. The second is the cap on open wants: about 10 million for each of five schedulers by default, or 330 waiters of a rebuild of 30,000 steps.
- A build that gets nowhere loses its place after 1 s. After 5 s its memory counts as free, and it is evicted if that is needed.
- Lower priorities, and builds that wait for builders, [keep nobody out of a fair share](bugs/waiting-builds-shut-the-line.md).

| option | verdict |
| --- | --- |
| Wait where memory is charged, before a fetch | Not built. A build holds claims on blobs there, for which others wait. |
| A cap on each step's waiters | Not built. A build learns that it is an heir only with its first batch, which has up to 16,384 members. To wait cheaply it would have to drop its evaluation, and a walk costs about what being a waiter does. |
| Never evict | Not built. Builds that wait for a step that nobody can run would fill the memory, and hold up everybody. |
| Users take turns | Built first, and **wrong**: see below. |
| **By priority and age. A user with over 32 in line gets every other turn** | Built. |

## What each part gave

Five schedulers had one core and 1 GiB each, with 125 stand-ins and builds of 40,000 steps. They carry 4 builds a second, and were offered 8 for 40 or 50 s. These are single runs on 8 cores of a shared machine, so trust the counts.

| | unfinished after 90 s | evictions | repeats | added p50; p99, s |
| --- | --- | --- | --- | --- |
| users take turns; three quarters of the memory; four builds at work | over 100 | 304, with those in line | 84 | |
| half of the memory, wants counted, and two at work | 19 of 334 | 3 | 112 | 12; 86 |
| by age, and admission by the line | 0 of 215 | 0 | 1 | 4.7; 15.7 |

The last row has two changes, of which only the sum was measured. The first two rows had the earlier admission, which refused nothing.

At 16 a second for 90 s, all 255 accepted builds ended. The schedulers carried 6,300 steps a second, as they did at 8, with one eviction and no repeat. The largest had 1,169 MiB, with its database. But accepted builds added 16 s at the median and 52 s at p99.
Some left the line far out of order. Most likely their user had filled its part, which at 1 GiB is one cold build.

**Order matters more than fairness.** A few users send most builds, so turns put some 40 s behind their neighbours. A page remembers only its last visit. A build that came out of order took 0.5 to 2 s of a processor, where one in order takes 0.07, and it spoilt the pages for the next. I had blamed the collector, since the heaps stood at their limit. It took a tenth of the time, and 574 MiB were live.

## Builds behind one step

They wait for one slow step, and then all need the same 20,000. Schedulers had 1 GiB, and shared 8 cores with three real builders.

| | builds | all ended after, s | one alone, s | evictions after that step | largest scheduler, MiB |
| --- | --- | --- | --- | --- | --- |
| the line counts only evaluations | 6,000 | 222 | 41 | 2,017 | 2,233 |
| and wants, also those of evicted builds | 3,000 | 117 | 64 | 0 | 1,026 |
| and by age, with the new admission | 6,000 | 147 | 38 | 0 | 1,312 |

In the first, builds that lacked room for wants seemed dormant. They were evicted for the next in line, while their wants stayed. The last still misses its bound of 98 s. The steps took about 90 s of it, since more builds become waiters as fewer steps are left. The rest is the evaluations themselves: about 50 ms for each build, even as hits.

While they all wait, the evaluator is idle, and lets the line through at one memory's worth in 5 s. That evicted a third of the builds, and is the price of holding up nobody.

## Credit

I logged each mailbox whose oldest item had waited 150 ms, in the first and the last run of the overload.

| mailbox | most items | longest wait, ms |
| --- | --- | --- |
| a cell's loop | 10,340; 4,533 | 2,806; 542 |
| loans | 28; 2 | 1,155; 181 |
| owner to cell | 17; 12 | 825; 599 |
| cell to owner | 6; 17 | 603; 898 |
| cell to leader | 56; 85 | 561; 255 |
| leader to owner, owner to shard, and back | 4; 1 | 308; 162 |

So no stream grew. Wants had credit in items already, and in bytes by the leader's allowance. Each has one answer, and the credit goes back behind the answers. I therefore wrote no common type of stream, and no credit for answers.
One thing changed: the credit no longer waits for a cell that has been silent for 0.3 s. A cell that is slow and speaks still sets the pace for all. That is what stops the line when a cell is full. Credit for each cell would need each build's unsent wants sorted by cell.

## The storms, beside 0.10

A quiet machine of 32 cores ran 0.10 and 0ec22b04 in turn under one driver, with `--slots 32 --seed 61129`. A time limit cut 0.10's first cold storm before its result, and four others while they cleaned up, after their gates had passed.

| | 0.10 | with the line |
| --- | --- | --- |
| `warm-storm`, s | 26.7, on a busy host; 10.1; 8.47 | 9.74; 9.25; 9.34 |
| its repeated evaluations | 42; 126; 0 | 109; 0; 0 |
| `cold-storm`, s | cut; 45.9; 44.6 | 47.7; 42.1; 41.3 |
| its repeated evaluations | cut; 191; 176 | 0; 0; 0 |
| its largest scheduler, MiB | cut; 3,890; 3,571 | 1,864; 1,774; 1,810 |

So neither storm is shown to be slower or quicker, and the cold one needs half of the memory. The 109 repeats had no fault, and were not traced.
