# A small Day that tells the truth

## The problem

The manual's small Day was `day --steps 8000 --builds 120 --time-scale 0.25`, with the default lag of 100. Its first edit of a core header is commit 25, which would have landed at build 125. So no build ever inherited a rebuild, which is what makes the real Day's tail.
Its short steps also hid the two costs of a builder that grow with a step's length: polling, and copies that are no longer reused.

Checkouts were hard links to one tree. They shared inodes and page cache, and had no `.git`, so no idea for hashing less could be measured on them.

## The choice

`small-day` is a preset, so that nobody types nine flags. Its checkouts, and those of `day`, are Git clones with files and an index of their own, and each switch is a commit. They share only the objects.

| checkouts | on disk, worked out | used for |
| --- | --- | --- |
| clones | 100 × 23 MB in the small Day; 300 MB each in the full one | Days |
| hard links | one tree | storms, whose 200 clones would be eight million files; a Day with `--linked` |

Each client still starts with an empty home, so nothing that one has hashed helps the next. A client that trusts Git's index will need a home for each machine.

## A wrong guess about CPU

The report had one figure for "builders and steps". To split it, the first try gave the steps the time of all processes below the supervisor, with their reaped children. That came to 0.1 ms a step, which no process can start in.
The process tree showed why: a cell's first process lets the kernel reap its children, and the kernel then adds their time to nobody's. So the old figure had never held the steps at all, though the manual said so.
The report now has builder and supervisor in one row, and the rest of the machine's busy time in another. That last row means something only on a quiet machine.

## The first figures

0.7 and 0.8 at `8767b3bc` ran alternately under one `tools/load small-day --seed 5`, on a machine that ran nothing else. Each cell has all three runs.
The host was short of processors in the third run of each, and in the second of 0.8.

| builds with at most 1,000 new steps | 0.7 | 0.8 | target |
| --- | --- | --- | --- |
| added p50, s | 1.17; 1.10; 3.87 | 0.29; 0.54; 0.64 | 0.25: **missed** |
| added p99, s | 11.6; 7.3; 9.5 | 1.56; 2.61; 2.70 | 0.8: **missed** |
| total wait, p50, s | 20.2; 19.0; 20.6 | 16.6; 17.3; 17.0 | |
| CPU of builder and supervisor for a step, ms | 38; 34; 41 | 23; 26; 28 | 9: **missed** |
| of the cache nodes | 7.2; 5.9; 7.3 | 6.3; 6.9; 7.3 | |
| of the schedulers | 3.3; 3.3; 3.5 | 4.4; 4.1; 4.7 | |

Between the two programs the whole way of running a step was replaced, for the sake of right answers, and nothing was tuned. The median p99 fell from 9.5 to 2.6 s, and a builder's CPU for a step by a third.
The parts of that change were not measured apart here. The schedulers' CPU for a step rose by about 30% in all three pairs, and the cause is not known.
Of 0.7's tail, much lay at the client's exit: up to 9.7 s, against 1.5 s. That was not looked into. Three of the six runs waited 440 to 920 s in all for the host's processors, so only the first pair is clean.

## The last two comparisons with 0.9

Each had three alternating runs under one driver, on a machine of 32 cores. This one was at 4fb7dbb1, with seed 4177, and the host was short of processors only in the first pair.

| workload | 0.9 | 0.10 | target |
| --- | --- | --- | --- |
| `small-day`: added p50, s | 0.355; 0.247; 0.237 | 0.208; 0.211; 0.206 | 0.15: **missed** |
| added p99, s | 0.526; 0.350; 0.352 | 0.378; 0.367; 0.280 | 0.4: met |
| `main`: cold, s | 34.5; 30.9; 30.7 | 32.8; 23.4; 23.4 | 20: **missed** |
| one edit of a comment, added s | 0.190; 0.129; 0.148 | 0.159; 0.147; 0.150 | |
| one edit of code, added s | 0.242; 0.191; 0.190 | 0.236; 0.218; 0.175 | 0.13: **missed** |
| nothing to run, s | 0.151; 0.099; 0.142 | 0.150; 0.187; 0.170 | |
| `listed`, a new client, the worst of three: nothing to run, s | 0.178; 0.177; 0.169 | 0.163; 0.161; 0.176 | 0.2: met |
| one file changed, s | 0.260; 0.297; 0.243 | 0.203; 0.267; 0.248 | 0.3: met |
| `trivial`, steps a second | 4,221; 4,637; 4,415 | 5,014; 4,952; 4,931 | 7,000: **missed** |
| `chain --steps 400`, ms a hop | 8.9; 8.1; 7.4 | 7.3; 6.9; 7.1 | 5: **missed** |

[The last one](../docs/performance.md#one-machine) was at 69a198bd. In five of its six runs, the processors waited 580 to 1,100 s in all for the host, and in the calm one 16 s. The first Small Day of 0.9 ran 3,052 executions for 3,006 steps in its first build, and so has no figure. There was no time to repeat the series, nor for a Small Day with `--onlookers`.

The calm run is within the range of 4fb7dbb1 or near it, though the fake tool now oversleeps less. So the changes since then show no gain on one machine. **An edit of a comment got worse**, from 0.15 s to 0.27 s in all three runs, and we have not found which change did that.

## Why the tail, and an edit of a comment, are slower than in 0.9

Both are the reading of a step's inputs into the kernel before it starts. In 0.9 a step read them itself, and that hid in the fake tool's sleep.

**The tail is herds.** A Small Day with seed 90417 ran on 32 cores until the disk was full, so it has no figure. In the timelines of its first 72 builds, the slowest but the rebuild's own were heirs that ended together:

| ms on the critical path | a build alone | in a herd of five to ten |
| --- | --- | --- |
| staging for packaging | 20 to 45 | 100 to 225 |
| storing the link before it | 20 to 60 | 60 to 116 |
| recording, for each step | 3 to 21 | 3 to 15 |

Two of the last builds also waited 79 and 145 ms for a record, which we did not trace. Those packaging steps ran on two of the four builders. We did not run 0.9 beside it, so that the reading is the difference rests on the code.

**The edit of a comment** is the second configure of `load main`, and the first whose lease has a read set. With 18,000 files it staged in 59 ms, and the third in 9 ms on the same builder. By the code, the builder reads the whole set ahead, though its last run has just read it. So that is paid once, and by whichever edit comes first.

## Beside 0.10, after the work on staging

`small-day --seed 90417` ran under one driver on a quiet machine of 32 cores, with 0.10 and 10da3d5e in turn. Every gate passed. [The manual](../docs/performance.md#since-010) has the runs. Their ranges overlap, so **no gain is shown**. The tail of 0.6 to 0.7 s that 0.10 had shown on this seed came only in its first run here, in which the processors waited 33 s for their host, against 3 to 12 in the others.
