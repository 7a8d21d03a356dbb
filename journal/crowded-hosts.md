# Critical steps avoid crowded hosts

**Outcome.** Builders report the processor time that their machine's host withholds. A step without slack, and a booking, count that against a builder, and also processors that stay fuller than the others'. Its first form showed no gain on a farm. The present one has run in one Day, with other changes, so its own gain is not known.

## The problem

In [a Day on 1,000 builders](day-on-a-farm.md#the-run-at-d33bf127), the p99 was mostly one configure step, which started 1.8 s late and ran 2.75 s too long. The host of its machine took 27% of its time, and every build that inherited its rebuild paid. Nine of the farm's machines lost over a fifth, for minutes on end. The [rule for stragglers](comparing-builders.md) needs a builder to be 2.5 times slower than the pool, so it saw none of that.

## Options

| option | verdict |
| --- | --- |
| Run a late generator twice | Not built. It adds runs without a fault. |
| Rest such builders | Not built. A fifth of the farm would stand idle, though most steps have 28 s of slack. |
| Go by each builder's late runs | Built, and taken out. A slow builder then got no critical step, and so no further late runs. Three tests showed that it was never found to be a straggler. |
| **One more term of placement's estimate, from stolen time and stalls** | Built. It idles no slot, and does nothing where all hosts are alike. |

A builder's *drag* is s ÷ (1 − s), where s is the stolen part beyond that of the pool's median builder, less a tenth. After a silence of a second it is a half, for 30 s. A step loses its drag times its usual time and 0.2 s, of which at most 2 s count. Those three numbers are guesses.

Steal comes from `/proc/stat`, for the whole machine, since one idle core says little. An idle builder used to look at nothing, and those are just the candidates, so it now looks every 5 s.

**A wrong guess:** that it was enough to draw more candidates when all of the usual ones drag. The emptiest builder was calm but full of bookings, so links still went to crowded hosts. Now more are drawn when any drags, until a calm one comes up.

**Another:** that a fixed twentieth of stolen time is usual. The part is of the time that a machine wants, so on a farm that is a third busy, most machines were beyond it, and a few calm ones would get all critical steps. Now only the excess over the pool's median counts, so half of the pool is always calm.

That change followed the last Day, in which builds lost 8 to 11 s in links and last steps on one machine. It was 71% busy against 37%, and lost only 3% to its host. I first took that for a pile-up by this rule. But a dozen machines were calmer, and it ran a usual number of steps, wrote less than a calm one that was 47% busy, and was two or three times as busy even when idle. So it was probably a slow machine, which drag cannot see and so prefers.

## Full processors are a third sign

We read the meters of all 50 machines of that Day. These are the parts of their time that was wanted, which is used or stolen, over 15 s each.

| from, s | the median machine | the slow one | others that wanted over 0.75, and the least part stolen from one |
| --- | --- | --- | --- |
| 25 | 0.33 | 0.69 | none |
| 70 | 0.52 | 0.91 | 2; 0.35 |
| 95 | 0.52 | 0.90 | 5; 0.41 |
| 150 | 0.53 | 0.91 | 5; 0.37 |

So wanted time picks out both kinds of bad machine, and no good one. It showed the slow machine from 25 s on. The first build lost time there at about 70 s, and the first of its builders was rested at 82 s.

Builders already reported how busy their own processors are, and a cell now keeps a mean of that over 15 s. From it comes the chance that none is free: the busy part, to the power of one more than the cores. What exceeds the pool's median by a fifth counts as stolen time does. The slow machine would have had a drag of 0.2 at first and 0.55 later, so a link of 2 s would have left it for any builder that could fetch its inputs in 0.4 to 1.1 s.

The latest sample alone would not do, since a builder that fetches for a booked step is full for a moment, and would drive that step away. A farm on one machine does without this sign, since its idle builders report nothing and would seem better.

## Rests in the next Day

That Day, with seed 6473, rested a builder 35 times. Of those, 33 were on the two machines whose hosts took most, up to 72% of the time that they wanted. So those builders were slow indeed. A rest stops no running step, and no step got a backup.
