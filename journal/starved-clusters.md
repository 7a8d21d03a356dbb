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

Only the first was shown to run steps twice. The third and fourth rest on reading the code beside the logs.

The other option was never to take a step that has started from a living builder. That keeps the promise at any load, but a builder with a bad link would then hold up builds without limit.
So these remain guesses that cost a second run when they are wrong, and a stall of a minute still causes one.

## Wrong guess

I first blamed silence, because six builders lost 160 leases within 4 s. Those leases had never reached their builders, and none had started.
