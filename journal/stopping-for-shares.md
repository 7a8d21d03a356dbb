# Stopping steps for fair shares, builds in turn, and next attempts

**Outcome.** A user who has waited 30 s without a slot takes a fair share from whoever holds the most. One user's builds finish in turn. A failed step's next attempt goes to another builder, and a builder whose failures pass on others rests.

## Hung steps

Fair shares applied only to slots that came free. So 500 steps that hung on 32 slots kept even an `urgent` build out for their timeout of an hour.

| option | verdict |
| --- | --- |
| Keep a few slots from whoever holds most | Every cold build would pay for it, and a second hung build would take the rest. |
| Stop one step for a user who has waited 30 s | That user then holds a slot, never qualifies again, and builds 40,000 steps on it. Each hop of a chain waits 30 s again. |
| **Mark the user's waiting builds as starved, for their lives** | They take slots until their user has a fair share. The mark goes when a step of that build is itself stopped, or two wide steps would stop each other at once. |

A step can be stopped only twice. If the slot went back to the hung build between two hops of a chain, each hop would use up a stop. So the last few slots stay free for a second after a starved build's step, as they do for `batch`.

A share is a part of the *busy* slots, and not of all. Four hung steps can take all of a farm's memory, and resting builders' slots are nobody's.

The search runs once a second, and only in a pool with a line. It walks the running steps only if some starved build waits.

**With several cells.** At first each cell judged by its own slots. A build with one hung step in each of three cells was then beyond a share in none. Now the cells tell each other their holdings once a second, and which builds are starved. Since that news is late, cells take turns at a user's first stop, and none takes more than the user's share of its own slots. A step whose cell has nothing to stop asks the cell that has most.

**A limit.** Once every step of the hung build has been stopped twice, nothing more can be taken from it. So such steps [get only half of the slots](bugs/unstoppable-steps-keep-the-farm.md).

## Builds in turn

Six equal builds of one user shared the slots evenly, so all ended at the time of the last. Now the one with the fewest steps left goes first. Its evaluator gives that number, since a cell sees only a part of the build, and only the steps that are ready. Durations are left out: most are unknown when it matters, in a cold build.

To keep a large build from starving, we considered a tenth of the turns, as a lower priority has. That would interleave even a small build with a large one. A deadline of arrival plus size would put a half-done large build before a tiny new one. So the oldest build lets two rounds of the pool go by, and then gets every other turn.

## Next attempts

The step keeps the name of the builder of each failed run, also in the ledger. It waits for a builder on which it has failed less often. It does not wait for one that rests for minutes, or that has lost one of its attempts: it could then go back and forth between that builder and the line for ever.

A failure is *refuted* when the step passes on another builder. That adds 2 to the first builder's score, and each step with several attempts that passes there takes 1 away. At 6 it rests. Compiles count for nothing, since a builder that fails every test may still compile. With 1.5% of flaky runs, three in a row have odds of about 3 in a million.

Tests that always fail at first would count against all builders alike. So a builder's score is cleared when a step passes there that had failed elsewhere.
