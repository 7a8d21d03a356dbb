# Placing steps by memory

## The problem

Only slots counted, so six steps of 2 GiB started together wherever they landed.

## The choices

**What is declared is a need, and what is learnt is a guess.** A need that no builder meets fails the step. A guess is cut down to the largest builder, so learning can never fail one. If builds share a step, the least that one declares is the need, and the most a guess.

**Peaks are the leader's memory, not facts.** They sit with the [likes](stragglers.md#what-is-alike), by name and command and then by command. A peak in each trace entry would outlast a failover, but entries are found by identity, which the next commit changes.
The cost is that a new leader's first large steps may be ended and run again.

**Nothing is set aside below 64 MiB.** So small a peak is mostly pages that processes share, and would leave the slots of a small builder empty.

**A command's peak fades with every run, also for the steps in line.** At first a step kept the guess that it had when first looked at, and a run too small to measure said nothing.
So after one step of 450 MiB, 24 small ones with its command ran two at a time on two builders of 600 MiB: 12.3 s in place of 2. Now they take 6.3 s, in one run each.

**A rerun gets twice as much, three times, and then a whole builder's.** An operator's `step_memory_bytes` stays a hard bound: a recipe must not be able to raise it.

**A reservation is a quantity.** It used to take a builder out of use. A step that waits for memory needs one slot, and would have idled the other 31.

| against idling behind one long step | |
| --- | --- |
| Give the reservation up after a while. | The wide step starves. Not built. |
| Lend only to steps that will end before those in its way. | Needs estimates for both, which first builds lack. Not built. |
| **After 3 s, lend while older steps are in its way.** | The wide step waits for one round of borrowers at most. A borrower's likes must be no longer than the wait so far. |

In `TestAWideStepNeitherIdlesABuilderNorStarves`, 7 of 8 slots work beside the long step, where none did.
