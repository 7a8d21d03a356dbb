# Hops that add up to the added wait

**The problem.** On [the farm](day-on-a-farm.md), the median build added 1.45 s, and the losses that `load` printed came to 0.56 s. We suspected the late start of an inherited rebuild's longest compile, and the report could not have shown it. It had three faults:

- It measured a step's wait from the moment when *this* build had it ready. An inherited step had started before that, so its wait was negative, and was counted as 0. Its lateness was lost with it.
- It charged a build for its own client and configure step, even if those ended while the inherited step still ran, and so cost nothing.
- It printed the median of each hop. Medians do not add up.

## Options

| option | why not |
| --- | --- |
| Keep the negative waits | The sum is then right but for the oracle's part, and says nothing: a loss of 1 s shows as −9 s at one hop and +10 s at none. |
| Charge an inherited step its real start less its start on the perfect farm | That is one number for three causes: the other build's client, its configure step, and the queue. |
| `quarry timeline` | It knows nothing of the perfect farm, and on the farm it had lost the timings of 134 builds of 144. |
| **Follow the step into the build that started it** | Chosen. It costs a listing of that build, which many heirs share. |

## The rules

1. Begin with the build's step that ended last. The oracle says which build has that step ready first on the perfect farm. In *that* build, find the step below it that really ended last, and repeat until a configure step is reached.
2. From that build's due time to this build's exit, every moment now belongs to one hop: before its start, its nominal duration, or beyond that.
3. A real chain is seldom the perfect farm's longest. Where the perfect farm would leave a gap before a step, the chain has that much *slack*, and the slack is taken off the losses before it.

Which loss the slack comes off matters. Suppose that configure ends 0.3 s late, and a short compile is paced by 10 s, of which 9.95 s are slack. Taking slack from the earliest loss blames pacing for 0.35 s, though curing it would gain 0.05 s.
Taking it from the largest is right there, and wrong when the slack is small. So it comes off the latest hop first. We reasoned this, and did not compare the three on real runs.

The parts are whole nanoseconds, and what no rule explains is printed as such. That happens when the build that started a step was cancelled. Errors between machines' clocks move time from one hop to another, and leave the sum.
The report gives means, over the builds around the median and over the slowest, because means add up.

## What it shows so far

A model farm with known delays tests the charges, and 200 draws of random delays test the sum. In small Days on four busy cores, nothing was unexplained in the chains that we read.
**Whether the suspect is guilty is still open.** That needs a farm.

## A home for each machine

Every client used to get an empty home, so a table of digests could never have helped. A Day's clients on one driver now share one. Today's table is found by the recipe's path, and each build has a new path, so this changes nothing yet.
One trap remains: `load` renames a clone and uses it again, so its files keep their inodes. A table that goes by inodes alone would look better here than on new clones. One that goes by Git's blob ids would not.

## The spread of each phase

Means add up, but hide the tail. With `--spread`, `load` follows 100 builds at equal distances in the order of their added waits, the slowest among them. For each phase it sums a build's chain, and gives the half, the 90% and the last, with the step and builder that had most of the last. Slack is not taken off, so a paced step shows as a long queue. `machine.sh report` has the other half of such a table: each machine's time in programs, in the kernel, stolen and idle, how often a task waited for a processor or a disk, and its bytes.
