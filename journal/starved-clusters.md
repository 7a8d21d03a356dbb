# Starved clusters

## The problem

On a machine with a load average over 500, a storm had once run 6 steps twice, and three runs had timed out. To see why, a cluster that was sized for 16 or 32 cores was held to between 1 and 16 busy ones,
with a throwaway log line wherever a lease was lost, aborted or given back.

Nothing hung in a dozen such runs. A Day on one shared core did time out, with 29 of 150 builds unfinished, but builds ended in every minute, and the others were being refused as they should be.
Three of the storms ran 4 to 6 steps twice. So did two of six cold storms of 200 on 32 quiet cores: 39 and 56 steps.

| what was seen | change |
| --- | --- |
| One builder's upload was 2.25 s old while its probes were slow, so it was ejected and its running steps were aborted. In the run that logged both, the 4 aborted steps that had started were the 4 extra executions. | While a machine has 3 runnable threads for each processor, its builder waits eight times as long before it calls for that. |
| Under overload builders are slow by turns, so each looked like an outlier. | One that was slow in the last 10 s still counts as slow when the next is judged. |
| Builders fell silent for seconds, and came back. | While a quarter of them have lately done so, silence may last 20 s and not 4. |
| Builders hung up on a leader that was silent for 3 s, and then had 0.5 s to return. | One that has another call open has the time of a silent one. |
| Followers lost their builds every second for 20 s, and each time stated them again. | Their patience doubles with each loss on probation. |

With those changes, one of four storms of 200 on 32 cores still ran 26 steps twice, and none of four without them. Two builders were silent for 4 s, with 25 steps each, and too few had yet come back from a stall.
Earlier in that run the machine had had 3,200 runnable threads. So a leader that has seen 12 for each processor within 30 s now also waits 20 s. That last change has not been run at full size.

So the first and the third were shown to run steps twice. The second and fourth rest on reading the code beside the logs.

The other option was never to take a step that has started from a living builder. That keeps the promise at any load, but a builder with a bad link would then hold up builds without limit.
So these remain guesses that cost a second run when they are wrong, and a stall of a minute still causes one.

## Memory

In the storms that passed, a scheduler took 2,027 to 2,965 MiB. Go lets a heap double between collections, and now it may grow by 384 MiB or a quarter.
Storms of 200 on a new cluster, with no single build before them, alternately:

| | the largest scheduler, MiB | schedulers' CPU, s | all done, s |
| --- | --- | --- | --- |
| before | 1,635; 1,546; 1,595; 1,665 | 166; 158; 169; 156 | 57.3; 45.2; 45.5; 43.8 |
| after | 1,176; 1,320; 1,294 | 172; 177; 184 | 44.6; 45.0; 47.9 |

After a single build, as `load cold-storm` has it, the storm took 22 to 24 s beyond 1.25 times that. It fills the processors: clients take 240 CPU seconds, schedulers 235, and builders 310 more than for one build.
In a smaller storm's profile, no function of the schedulers had more than 8% of their share.

## Wrong guess

I took 160 leases that six builders lost within 4 s for silence. No step ran twice in that run, and in a later one such leases were only missing from the builders' new streams.

## After the last fix

At 96470c6, three cold storms of full size each ran every step once. They took 78.2, 47.7 and 47.5 s. One storm in four had missed the gate before, so three runs are weak evidence.
