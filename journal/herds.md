# Placing the last steps of a herd

## The problem

Day on 1,000 builders, with two or three to a core, added 5.7 s at the median and 25.7 s at the 99th percentile (2564edc8).
Nine builds in ten inherit an open rebuild, so 10 to 40 of them get their last program in the same instant. Each then packs its own 330 MB, which takes a core for about 1.2 s.

- Up to twenty of those steps ran on one core, for up to 25 s in place of 2. [The estimate](one-estimate.md) took a step's own work for a sixteenth of a fetch, so a builder that had the inputs beat any that was still fetching.
- Builders were still fetching because only seven could at a time, and because of the next point.
- Every build booked a builder for every link, though a link that they share runs once. Bookings repel each other, so 40 builds of 100 links had all 1,000 builders fetch.

## The changes

1. **Builds share a booking.** A step is *bulky* if its large files pass 64 MiB. Any other joins its lineage's open booking. A bulky one does so only while its known inputs agree, since a real link can be both bulky and shared.
2. **A bulky step books a core of its own,** and keeps its builder. When it starts, sharing a core counts as much as a fetch. While it runs, light steps keep off a core that it has.
3. One builder in 32 may be at a heavy prefetch, in place of one in 128.
4. Large files count four times in a builder's load, since they will be read. The links that one archive sets free then spread.
5. A generator with [a habit](habits.md) needs no warm tree, so none is fetched for it. It spreads to two for each core.
6. A step that its build waits for loses 0.1 s by the estimate on full processors, whoever fills them.

## A model

A throwaway test drove the real dispatcher with the links and last steps of Day's first 500 builds (seed 11), at the oracle's times. Each of 1,000 builders shared one core among its fetches and its steps' reading, and cached 750 MB.
It has no compiles and no cache nodes, and its ticks add about 0.1 s. So it shows 1 to 4 only. At 50 MB/s it is about as bad as the real run.

| added p50; p99, s, if a core fetches | 200 MB/s | 100 | 50 | GB fetched |
| --- | --- | --- | --- | --- |
| before | 0.47; 6.12 | 0.56; 3.74 | 5.76; 47.5 | 1,230 |
| 1 to 3 | 0.16; 1.38 | 0.26; 3.32 | 0.61; 4.71 | 445 |
| and a link is announced once it lacks only one input | 0.14; 0.69 | 0.20; 1.48 | 0.42; 4.90 | 360 |
| and 4 | 0.13; 0.68 | 0.20; 1.34 | 0.35; 4.74 | 420 |

**The floor.** Four builds a second need about five cores to read their last steps' inputs, and thirteen to fetch them all anew at 100 MB/s. So a builder for each is cheap. An earlier round had paired them, to halve the bytes.

**A wrong guess: that announcements agree unless some input differs.** Two small edits differ in just the inputs that each still lacks. And a build that lacks thirteen may lack another's three among them. So builds join only if they know the very same inputs, which took the model's p99 of staging from 1.3 to 0.7 s.
Builds that differ only in the one input that they all lack still share a booking, and all but two must then fetch when they start.

## The real run, and a second round

With all that, and changes to clients, builders and cache nodes, the same Day added 1.31 and 2.74 s, and ran each of its 1,250,230 steps once (c7bb90fa). The last step lost 0.06 s at the median.

- The three worst builds each had a parser of 0.2 s wait for 10 to 14 s. It feeds a generator whose recipe another recipe only passes on, so nothing said that more would follow, and pacing gave it slack.
  An output that its user will open now counts as a generator does.
- One link in ten staged for 0.15 to 0.65 s. Several of its archives can come last together, and a build's 512 hints could run out before its last links.
  A link is now announced once it lacks a quarter of its inputs, and a build has 2,048 hints. In the model at 100 MB/s, the links' p90 fell from 0.43 to 0.22 s. With half in place of a quarter it was 0.18 s, for one more hint each.

**Not mended:** a cold build has no likes, so it is not paced. `load hog --steps 8000 --rate 3 --time-scale 0.1 --slots 256` still costs small builds 1.63, 2.46 and 1.36 s at the 99th percentile, on 32 cores.

## With cells, and twenty builders to a machine

A Day on 1,000 builders in seven cells (351c8e8e) lost 4 s of its median 8 s in the last step. Of 424 such steps, 164 ran on three of the 50 machines, and half staged for over 0.75 s. Reading the code gave three causes.

| cause | change |
| --- | --- |
| All last steps have one command, so they come to one cell. That cell had been filled by the builders that joined next, and by moves in the order of their names. So it had whole machines. | A builder says which kernel it runs on. The builders of one machine get seats in different cells, and moves go in the order of a hash. |
| One builder in 32 may be at a heavy prefetch. That was 31 for the farm, and had become 4 for this cell. | The bound goes by the whole farm. |
| Placement took builders to be independent. | A bulky step counts a quarter as much against its neighbours on a machine as against its own core. A heavy fetch counts half as much again for each neighbour that is fetching. A bulky step draws eight more candidates, so that it finds a quiet machine. |

The two factors are guesses. Only a test of the dispatcher had checked these changes when they were made.

**Not built.** A herd still has only the builders of one cell. Booking a builder of another would need the hint and the step to meet there.

## Steps that left their bookings

In a Day on the farm, the last step staged for 0.10 s on average, and a link for 0.11 s. With one input to fetch, each should take about 0.03 s.

A Day with stand-ins gave the hints and wants of one cell: 294 last steps and 1,592 links. A throwaway test replayed them into the dispatcher, with 143 builders of one core on 50 machines. Each builder fetched at 100 MB/s, and read its steps' inputs four times as fast, one step at a time. The figures are the wait for inputs and for the core. They are a model's, from one trace, which was taken on a starved machine.

| change | last step: mean; p90, ms | link: mean; p90 | kept |
| --- | --- | --- | --- |
| none | 47; 32 | 81; 238 | |
| The booked builder is always a candidate, and other steps' prefetches count an eighth | 45; 42 | 80; 213 | no |
| A bulky step's first want ends its booking for all builds | 41; 32 | 82; 244 | yes |
| Neighbours on a machine count an eighth as much once the step starts | 33; 21 | 81; 241 | yes |
| Both of those | 33; 21 | 80; 227 | |
| Sharing a core counts a quarter too, since files are now read ahead | 21; 21 | 80; 227 | yes, as a third |
| Links' bookings consider eight more builders, or discount fetching more | 22; 21 with the row above | 78; 212 | no |

So the last step was leaving a builder that had its inputs, for fear of a neighbour that had long finished fetching. It also took the other builds' parts in its own booking for a rival.

Links did not move. Most of their wait is that a herd's variants of one link share a booking, and then a core. Giving each its own would fetch up to 30 MB more for each, from cache nodes that are already the busiest part.

The last step's tail is a builder whose turn to fetch has not come when the step does. A farm at 7 builds a second showed that: its slowest builds staged the last step for 0.9 s. Letting it share a core with one that has the inputs took the model's p99 from 1.06 s to about 0.1 s. That is wrong for a step that computes for long, and the dispatcher cannot tell those apart.

## Variants of a link

The next Day still lost 0.3 s in a link: 156 ms to stage, 42 in its run, and 97 to store. We suspected that links left their bookings, because a builder's busy time is noisy. That was wrong. We logged each lease in a Day with stand-ins, with one cell of 140 builders and a seventh of the repository. With or without noise, the chosen builder lacked only the last archive.

But all 850 links ran on 25 builders. One late archive set free three programs in seven variants each, and those started on three cores in the same instant.

These are single runs of `stand-in-day --part 0.14 --package-scale 7 --builds 200 --rate 4 --seed 3`, with placement's rate of fetching fixed at 120 MB/s. A critical link is one whose end set a last step free. Stand-ins move no bytes, so the time is a model's: 60 ms for each link that starts on the core within 0.1 s, and 100 MB/s for what is missing.

| change | others that start beside a critical link | its time: mean; p90, ms | GB fetched ahead, with the last steps' |
| --- | --- | --- | --- |
| none | 3.3 | 274; 600 | 10.5 |
| A: variants share no booking, as bulky steps do not | 2.0 | 202; 360 | 11.6 |
| B: large files count eight times in a builder's load, in place of four | 1.6 | 181; 396 | 11.0 |
| **A and B**, in two runs | 1.9; 1.5 | 196; 360 and 170; 325 | 12.9; 13.0 |
| A, and a lineage's last 16 booked builders are candidates | 2.1 | 206; 382 | 11.5 |
| A, B and those candidates | 1.2 | 153; 263 | 12.4 |

The runs differ by about as much as the last four rows do, so we kept the two changes that add no mechanism. They cost a quarter more bytes. We had feared 30 MB for each variant, but a builder that has run other links has most of the archives.

In the next Day on 1,000 builders, the median build's link staged in 90 ms and stored in 60, where it had taken 156 and 97. But its last step staged in 161 ms, where it had taken 68, and that step was now the tail: it started 4.4 to 5.3 s late in three of the four slowest builds. Those were in the first large herds, when few builders had any programs. Seeds, machines and other code differ too.

We did not trace that. The likely cause is the line for heavy prefetches, as above. But two of our changes may have added to it: links now fetch ahead on more builders, and a builder that is full from fetching can come to drag, and lose its booked step.
