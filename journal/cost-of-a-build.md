# What one more build costs

Figures are from three cores of a busy machine, with a fifth of the monorepo: 8,000 steps and 9,310 files. Trust only the counts and CPU times. Only the last three sections are of full size.

## Round trips

A proxy put 200 ms between the client and all nodes. It does not delay TCP's handshake, so a real link has one trip more. Seconds, from the start of the process to its exit:

| a cached build | before | after |
| --- | --- | --- |
| of one step | 1.05, 1.05, 1.05 | 0.86, 0.86, 0.85 |
| with `-o` of one file of 200 MB of zeros | 4.51, 4.54 | 2.22, 2.19 |
| with `-o` of 40,000 tiny files | 3.46 | 1.73 |

So six trips became five. For `-o` itself, 17 became 7, and 12 became 4. But compression arrived between the two programs, and spares the proxy the zeros. By count, the window alone makes 16 trips 6.

**Reads.** A read of middling blobs could have 32 MiB on its way, but one of tiny blobs only 4,096, and a large blob 12 MiB. Batches now grow to 4,096 blobs, and a client's large blobs share 16 chunks, with at least 6 each.
A lone large read therefore holds up to 20 MiB more. Directories still take one trip a level.

**The result comes with the acceptance.** The leader holds its answer until the build ends or wants a step, for 0.1 s at most. `--timings` counts that time under *accept*.
A fixed wait was rejected: a step could then be running while the client had no id to print on an interrupt. A stream that does both calls would have to outlive a change of leader.

That alone gained nothing for a small recipe, which I had not expected. The client suggested its trees for marking beside the Watch, and waited for that at its exit.
An upload that is small enough to be sent blind asks for no marks, so now it suggests none. Both changes are needed for the first row. With only the first, it stayed at 1.05 s.

The aim was three trips of the six. Three are TCP, TLS and gRPC's settings, which run beside the hashing. The upload's trip gives the receipts that the submission needs.

## The warm storm

CPU for each of 40 builds at once, in ms: client 113, builders 75, schedulers 46, cache nodes 35. In a profile of 100 builds, no cost but the client's scan is large:

| role | largest parts, ms a build |
| --- | --- |
| client | [scanning](scanning.md) 78 |
| builders | serving configure's view 21, starting nine steps 16, sealing 5 |
| schedulers | evaluating 10, the ledger 6 |
| cache nodes | writing 6 |

Go's monitor thread takes about a tenth of every role, since it sleeps 20 µs at a time and a timer is dear in a virtual machine. Go's own profiles leave it out.
A larger timer slack for that thread was rejected untried: it needs a capability, and the threads that the monitor starts would inherit it. Nothing was changed for either storm.

A cold storm of 60 builds of 2,000 steps took 1.5 s beyond 1.25 times one build, in one run. Each further build cost its client 109 ms, and builders 15, cache nodes 29 and schedulers 27, with its ten new steps.

## A restart with many builds in flight

Resuming a cluster with 200 unfinished builds, each with 240 scattered new steps, took the three schedulers 7.3 CPU seconds in all. Walking is 33% of that, decoding and comparing pages 16%, and receiving and hashing them about 15%.
Scaled by steps and builds, 2,000 of full size need about 300 CPU seconds, or 10 s of 32 cores. So the target of 10 s is at best just met.

My guess was that builds which start together on an empty memo cache each identify all their steps. So I let an evaluator's window open slowly, as TCP's does. With `GOMAXPROCS=32` that took 7.7 and 9.4 CPU seconds against 9.1 and 9.7.
That is within the noise, and it was not kept. On 32 real cores more builds overlap, so it may deserve another trial there.

The real cost is that 3% of scattered edits change nearly every page. Only recipes that are stored as changes to a base would end that.

## Idle schedulers

Three used 128, 122 and 114 ms of CPU a second. The black box woke 50 times a second, though with no build at work it has nobody to blame. Now that it sleeps until one is, they use 107, 101 and 112.
A busy scheduler gains nothing. The rest is waking for about eight timers and for heartbeats, on which the time of a failover depends.

## A period's first build

It took 197 ms against 17 in `BenchmarkAllHitsByPeriod`. About 40 are the test's store, 40 the look-ups of a new epoch, and 100 the tables of 80,000 blobs. Its client also asked about every file, since marks end with their period.

| option | |
| --- | --- |
| Let a stamp serve the next period too, and renew it meanwhile | It changes the rule of retention, and when a loss is noticed. A fresh entry's receipts are not kept, so most of a day's hits would still wait. |
| Cheaper tables | At best half. |
| **As a period begins, each scheduler retains the last large build that succeeded, and suggests its trees** | No rule changes: it is the walk that a failed build makes of its hits. |

| the first build, and others | before | after |
| --- | --- | --- |
| that benchmark, ms, one run | 206; 17 | 12; 17 |
| a real cluster, 10,101 cached steps, periods of 10 s: ms | 186, 165, 148, 156; 59 to 68 | 109, 84, 73; 66 to 75 |

It keeps that one build's blobs for one period more. A build is used only once, so an idle cluster still empties its cache.
Still slow are a build within the second before the scheduler looks (203 ms in that run), the first after a restart or a period without builds, and that of another project.

**Wrong guess.** That the evaluator was all of it. Two fifths were the client's questions, hence the suggestion.

## One edit on an idle cluster, from acceptance on

This is at full size, on five cores: medians of 11 edits to the source that `load main` edits, in ms, while the machine was calm. When it was busy, each row took about half as long again.

| stage | before | after | floor |
| --- | --- | --- | --- |
| acceptance, and evaluating up to configure | 1.7 | 1.7 | 0.5: one sync |
| staging five steps | 15 | 13 | 2 |
| sealing and storing configure's 14 MB | 14 | 13 | 3: read and compare the text, and one sync |
| evaluating up to the edited step's want | 16 | 1.5 | 0.5: two fetches |
| evaluating the later hops | 0.6 | 0.9 | 0 |
| storing four results | 5.6 | 6.1 | 2 |
| recording five results | 6.9 | 7.4 | 2.5 |

**The walk.** The edited step was found at once, but its want waited until the recipe's other output had been walked. Most sources lie below that other output, so edits at random did not show it. Now each output's first step pauses while there are leads.

**Sealing.** Reading the file and comparing it with the remembered sections now use several cores, and an unchanged section shares its locals.
`BenchmarkSealNextCommit`, which reads no file, went from 9.6, 11.1 and 11.9 ms to 8.8, 10.0 and 9.6. I had expected 5 ms, but the busy machine's memory seems to be the bound.
Reading, comparing and looking up directories still take about 3 ms each. Using the file's buffer again would spare the collector, and was rejected: one string that still pointed into it would make a wrong recipe.

A rehearsal no longer lists the build's steps, which was two thirds of it.

## The schedulers' budget at capacity

40 builds and 36,000 steps a second leave a scheduler of 8 cores 200 ms for a build, or 220 µs for a step. Each of its loops has an eighth of that.
One run on five busy cores had 1,000 builders that start no process, and 100 listed builds of 39,000 steps at 3.4 a second, with two edits to a core header. By arithmetic about 80,000 steps ran, for 690,000 wants.

| part | ms a build, beyond idling | builds a second that fill it |
| --- | --- | --- |
| the leader, which idles at 0.3 cores | 175 | 44 |
| its loop | 35 | 28 |
| the ledger's loop | 20 | 50 |
| each of two followers | 110 | 70 |

So the leader's loop is the first bound. Encoding results, an eighth of it, has since been moved off it. Each part batches more as it fills, which these figures leave out, as they do real reports and a large trace.
A client that waits costs the leader another 0.4 ms a second, and storing timelines 2 µs a want.

## A flat directory

`load flat` cost the builders 3.7 ms a step at 4,000 steps and 7.1 at 16,000, and the schedulers 0.5 and 0.7. That is 0.29 and 0.016 µs for each pair of step and file.
It must stay quadratic, since each identity hashes its own directory from the added name on, and the schedulers are at that floor.
A builder also copies the entries, sums them, looks each up in its cache, and compares them with the last view. A tree that knew its base would spare it those, and was not built.
