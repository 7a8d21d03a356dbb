# Admitting builds by the line

**The problem.** [The window of unfinished builds](overload.md) heard of trouble last, went by the evaluator that was best off, and began at the number already let in. Five minutes at twice the capacity [collapsed](bugs/overload-collapses.md).

**Outcome.** Full evaluators keep their speed. A full cell is not yet shown to. Accepted builds [still add more than 5 s](bugs/overload-waits-too-long.md) at p99.

## The design

| part | rule | why |
| --- | --- | --- |
| measure | The leader adds up, on its stopwatch, the time for which each build waits for its evaluator. | Each build's status says that already, also from 0.10 and just after an election. So it can leave out lower priorities and another user's flood. Counters at the evaluator could not. |
| guard | Refuse while four builds at the chosen evaluator have waited 3 s, which is 1 to 2 s once builds are refused. Also while all its work has waited 0.5 s for 2 s in cells or the ledger. | At 2 s, bursts below the capacity set it off. |
| pace | After a refusal, let builds in at the rate at which they ended while there was a line, or lately at all if that is more. | A build reaches the line only once it is configured. The guard alone lets in a flood each time. |

Nothing is limited before the guard has refused a build. On quiet schedulers the guard lets 256 builds pass in the first 10 s, since a storm's clients take seconds to upload. In a cold storm no build ends, so the pace would be at its floor.

## The pace, in a model

One server, four times its capacity, and 8 s from acceptance to the line. The figures leave out the first minute.

| pace | carried ÷ capacity | longest wait, s |
| --- | --- | --- |
| 1.25 × ends ÷ the share of time with a line, and a guard at 1.5 s | 0.67 | 4.3 |
| the same with 1.0, and a guard at 2 s | 1.00 | 1.7 |
| that, but it lapses 30 s after the guard's last refusal | 0.90 | 32 |
| ends counted only while there is a line, steered to a wait of 0.5 s; a guard at 1.5 s | 0.68 | 2.1 |
| **the same, with a guard at 2 s** | 1.00 | 2.1 |
| that, but it lapses once the line has been empty for 10 s | 0.94 | 32 |

Each refusal by the guard leaves a hole as long as the way to the line. So the pace must keep clear of the guard, and must last while it refuses. The second row did as well, but it doubles its rate within 7 s of an empty line, and swung with any steering.
The chosen one rises with the cube of that time, scaled by the measured way to the line. With a way of 0.8 s, every row that did not lapse carried over 0.9.

In the first minute the model's longest wait is 12 s at twice the capacity, and 32 s at four times. Nothing tells those builds from a storm until the first reaches the line.

## What the model missed

- **A refused commit's work comes anyway.** One commit in 50 rebuilds everything, and the next accepted build inherits that. Work is shed only where 50 commits in a row are refused. So the guard does most of the shedding, and the pace has a floor of two builds a second.
- **Most waiting is not in line.** On a full evaluator most builds were computing, or waiting for another's page. By the line alone, the first refusal came 22 s into an overload, at 98 builds in flight. Builds at work now count too while any is in line. With that and the evaluator's new line, it came after about 14 s and at 62 to 72 builds. Neither was measured alone.
- **Preferring an evaluator that is not overdue made it worse.** The last such one got the whole overload for 2 s. In the simulator up to 48 builds were unfinished. With an overdue line as only one more point of cost, up to 15 were, and 0.9 as many ended.
- **Builds moved with no fault.** A wait for a processor counted towards a stall at the cache. That repeated up to three evaluations of 360 in the simulator, and now none.
- **Counting the refused builds ahead** went through all 4,096 tickets for each submission, which made the model take minutes. It stops at 64.

## On real schedulers

These are single runs of `load stand-in-overload` for 60 s, with 125 stand-ins, on eight cores of a shared virtual machine whose host took about a seventh of their time. Five schedulers had one processor and 1 GiB each, and durations were a tenth. Other changes landed between the rows, so none shows one change alone. The rate before each overload was carried, but the true capacity was not searched for.

| steps in a build; builds a second | admission | most in flight | accepted | added p50 and p99, s | repeated evaluations |
| --- | --- | --- | --- | --- | --- |
| 40,000; 8 | only builds in line count, before the evaluators had their line | 100 | | 31 and 84, and one was unfinished | 1 |
| 40,000; 8 | builds at work count too | 72 | 225 of 480 | 8.8 and 35 | 2 |
| 40,000; 8 | no preference for an evaluator that is not overdue | 62 | 211 of 480 | 5.8 and 30 | 0 |
| the same with 2.5 GiB | the same | | 232 of 480 | 5.6 and 24 | |
| 10,000; 20 | a wait of 1 s is enough during an overload | 153 | 489 of 1,200 | 6.5 and 11.5 | 0 |
| 10,000; 20 | a line lingers for 1 s, and the pace steers faster | 129 | 413 of 1,200 | 6.4 and 11.1 | 16, when one process was silent for a second |
| 10,000; 40, with the leader killed just before, which left one evaluator | a guard at 3 s, and storms pass | 270 | 367 of 2,400 | 16 and 33 | 4 |

All but the first passed their gates. The two runs at 20 a second carried 7,300 and 6,800 steps a second, where 10 a second bring about 5,400. They had recovered after 8 s, and replaced no cell under load. The change between them gained nothing that shows.
The last row's p99 is probably the price of letting a storm in: its first refusal came at over 200 builds in flight.

**Below the capacity.** Three schedulers of two processors played 240 builds at 4 a second, at real durations. The leader was about 85% busy, and the added p99 was 3.2 s. A guard at 2 s refused 17, since one burst set the pace to its floor. With 3 s, and a pace of at least the recent rate, it refused 1.

**The marked script** offered 10 builds a second for 90 s, and found no collapse: none of 242 was unfinished, and users got 6,199 steps a second, against 3,939 before. The added p99 was 27 s, and 39 evaluations were repeated after a stall.

**A full cell was worse than in 0.10.** Three schedulers had one processor each, so the leader's cell was what was full. They got 3 builds a second, and then 12 for 60 s. Both releases missed the gate: 0.10 left 21 of 232 builds unfinished after 60 s, and this design 93 of 206. It also refused 5 submissions at the first rate, where 0.10 refused none.
The builds in flight rose by two a second while next to none ended. That is the pace's floor, so the delay was probably between 0.2 and 0.5 s. I had dropped the one good part of the window: that only an end lets a build in.
So while that delay stands, the number of unfinished builds may no longer rise, and the delay refuses nothing below 32 builds, as in 0.10. **This mend has only a test by counts.**

**Not run.** Five minutes, larger schedulers, separate machines, a scheduler killed in the middle, a host that steals a third of the time, and the two storms.

## Five minutes on separate machines, at 28feb4f6

    load stand-in-overload --seed 4471 --rate 12 --builds 7200 --time-scale 0.1 --timeout 240s

This is one run, on five schedulers of 8 cores, nine cache nodes and eight drivers with 1,000 stand-ins. Release 0.10 collapsed under that rate in three minutes, with 2,090 builds in flight and 1,170 unfinished. Here **every gate passed**, and at most 131 were in flight. One evaluator lost 49% of its time to its host, fell behind the ledger, and twice had to fetch it.

| | at 12 builds a second | at 24 | target |
| --- | --- | --- | --- |
| accepted | all 1,200 | 1,806 of 7,200 | |
| steps a second | 15,200 | 23,000 | 0.9 of the capacity |
| added p50; p99, s | 0.41; 2.97 | 1.41; 25.4 | a p99 of 5: **missed** |
| repeated evaluations; replaced cells | 0; 0 | 11, from that evaluator; 0 | 0; 0 |
| time to recover, s | | 36 | 10: **missed** |

No scheduler passed 10 GiB of its 12. We did not search for the capacity, so the steps' row proves only that speed did not fall.
**Builds a second did fall, from 12 to 6.** A refused commit still lands on the trunk, so each accepted build had 8.5% new steps in place of 3%. Refusing sheds little of this workload's work, and that is what stands in the way: the steps that 24 commits a second bring are more than these schedulers can record.

## On one machine, beside 0.10

A quiet machine of 32 cores ran 0.10 and 49bd23f7 in turn, three times, under one driver. Each scheduler had one processor. The flags were `--builders 125 --slots 256 --time-scale 0.1 --timeout 60s --seed 1`, and both cases ran at once on processors of their own.
**Eleven of the twelve runs missed a gate**, with builds unfinished after 60 s, so these are findings and no figures.

| | unfinished, 0.10 | unfinished, new | steps a second, 0.10 | new |
| --- | --- | --- | --- | --- |
| five schedulers, `--rate 5 --times 2 --builds 750` | 5; 29; 11 | 9; 10; 0 | 5,500; 4,400; 5,500 | 6,000; 5,800; 5,700 |
| three, `--rate 3 --times 4 --builds 720` | 19; 355; 96 | 15; 13; 3 | 4,400; 4,700; 5,300 | 6,100; 5,100; 5,900 |

So the new design is steadier, but a few builds waited over five times as long as the median. That was not traced.
