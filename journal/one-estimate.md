# One estimate for placement, and fetching ahead

## The problem

Once Day had a long configure, scattered commits and a last step of 330 MB, the version at f08a7e6 added 3.2 s at the median over all builds, and 10.9 s at the 99th percentile
of the small ones. The driver's account of the slowest builds showed two waits: 3 to 10 s before configure started, on a builder without the tree, and 1.2 to 2.6 s before the last step.
[Warmth](placement.md) only reacted: a builder became warm when some build paid for it. It was also keyed by a step's bare name, and stood beside two other rules with constants of their own.

## The design

The dispatcher cannot see into trees, so it follows three kinds of part, each with a bit for every builder that holds it: a large file by its digest, a set of directories by theirs,
and a *lineage*, which is one step in all commits. A step's estimate on a builder is what it lacks over the builder's rate, plus that builder's backlog, plus the staging of other steps there.
A heavy step waits for a full builder only while that is thought to be quicker, and the time it has waited counts against it.

Two things move bytes early. A tree in demand is kept current on a set of builders, sized by the demand. And an evaluator announces a wide step before it is resolved: a builder is
booked, and fetches what is known. The step then finds that builder by the same estimate, so hints need no key and no withdrawal.

Options that lost:

| option | why not |
| --- | --- |
| Judge likeness by content: the digests of a tree's top levels. | A commit with a hundred scattered edits changes every top-level directory, though 99.8% of the files are the same. Not built. |
| Send each heavy step to several builders, and lease it to the first that is ready. | It needs no estimate, but a storm would have every builder fetch the tree. Not built. |
| Fetch a tree lazily, through FUSE. | Built at 4517d7a and removed: 9 times faster for a step that reads little, 2 to 6 times slower for one that reads all. |

A lineage is keyed by the name, the command, and the paths and rough sizes of its directories' listings. Two projects can still share one. Then a run on a builder that seemed warm takes long
to stage, and the set starts again from that builder.

## Measurements

Day with seed 101 on 1,000 builders, each pinned to one core, with cloud disks under schedulers and cache nodes. Outputs are × 0.2, but with the last step's inputs the cache takes about
450 MB of new bytes a second. One run each, of 400 builds (the last row 300), and every gate passed. The figures are for all builds, since the count of small ones changed its definition on the way.

| code | builders a machine of 8 cores | cache nodes | added p50 | p99 | max |
| --- | --- | --- | --- | --- | --- |
| f08a7e6 | 20 | 16 | 3.20 s | 8.81 s | 11.3 s |
| the estimate and warm sets, with no hints (adbb8ef) | 20 | 16 | 3.78 s | 8.03 s | 8.2 s |
| hints and bookings (140ce55) | 20 | 16 | 1.46 s | 3.73 s | 12.6 s |
| only staging counts as load; no prefetch is trusted before it ends (98b7d52) | 20 | 32 | 1.05 s | 2.70 s | 3.2 s |
| a builder that has sealed before is preferred (2d44e32) | 8 | 32 | 0.69 s | 1.40 s | 1.9 s |

Only the first three rows differ by code alone. In the last two the farm grew as well, because 16 cache nodes wrote 85 MB/s each of their 125, and the builders' machines were full whenever a rebuild started.

## Wrong guesses

**That the wide step would take care of itself.** Warm sets cut the wait before configure from 3 s to 0.17 s, and the median got worse. Fifty builds wait for one rebuild's last link, so their
fifty last steps become ready in the same millisecond. The old code had spread them by accident, through its slow configures. They now waited up to 6.6 s, on one builder or on cold ones.
So bookings count as load when the next booking is made, and a wide step is announced as soon as half of its inputs are known, not only when it is next.

**That a prefetch is nearly done when its estimate runs out.** It gives way to steps, and during a rebuild it took twice as long. Two configures went to such builders and waited 8 and 10 s.

**That a running configure loads its builder.** It uses the processor for 3% of its time. Counting it throughout spread configures over about 50 builders by the estimate's own arithmetic, and each then sealed its first recipe from nothing.

**That equal costs are harmless.** A builder that had just begun to fetch looked exactly as costly as a cold one, and a storm of 200 configures went to 101 builders in a test. Missing bytes now count half as much again.

## What is left

With a core for each builder, the median build loses 0.18 s before configure starts (most of it the client's hashing of 300 MB on 8 cores), 0.09 s after it ends, 0.10 s at its longest compile,
and 0.02 to 0.04 s at each of the six other ends of steps.

At 25 builds a second (durations × 0.25, outputs × 0.05, the last step's inputs × 0.1) the farm is offered 29,000 steps a second. On 50 machines the builders' processors were full, and then their disks, so that run missed its gate.
On 125 it ran about 20,000 steps a second, and small builds added 7.1 s at the median and 17 s at the 99th percentile: about a second before each step. The schedulers used 3 to 5 of their 8 cores, and the cache nodes
three quarters of theirs, mostly in the kernel. The first seconds were worse for another reason: the warm set held the previous seed's tree, which is what led to the restart of a set described above.

## The last runs

At 0fe8e42, on a new set of 125 machines of the same kind, with new seeds. The clients needed 1.19 CPU seconds a build in the first run, against 0.83 before, so these machines were slower, or busier.

| run | small builds' added p50; p99; max |
| --- | --- |
| Day, 1,000 builds, seed 7301 | 1.87; 3.78; 4.57 s |
| 10 builds a second, shrunk as above, 400 builds, seed 7302 | 1.76; 4.41; 4.54 s |
| Day, 280 builds, seed 7303, with a paused leader, a killed leader and a lost cache node | 1.05; 3.55; 7.19 s |

The first is much worse than the 0.69 and 1.39 s of the run before, and I do not know how much of that is the machines, the longer run, or the code in between. Nine of its ten builds waited for a rebuild, against two of three.
Its commits took 11 to 16 ms on average, where an earlier Day had 4. The leader handed over once, unprovoked, for a link that seemed slow or lossy, and the placer's knowledge of files went with it.
The next things to try are a profile of the leader's loop in the first second of a rebuild, and passing the holders of large files on to the next leader.

Day was not run on 1,000 separate machines, and no row was run three times: one Day of 1,000 builds costs 160 core-hours on this farm.

## How far heavy steps spread

With 1,000 builders, and 50 last steps of 300 MB that are ready at once, all 50 run where their inputs were fetched ahead: on 25 builders of one core, 5 of eight, or 4 of 32.
Counting a whole core for each made that 50, 13 and 4, which doubles the bytes, and was not kept. It all depends on the cores that a builder reports, so those now heed its cgroup's quota.
