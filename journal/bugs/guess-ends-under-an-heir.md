# A build waited for ever, once another build's guess had ended

**Found by.** A tester of evaluation and the ledger, with builders of two images and no fault.

**How it showed.** Three builds shared six compiles, which began as guesses of the first. The second started again on another image, and the first was cancelled. The third then waited without end, beside idle builders.

**Cause.** A task passed for a guess while its list of waiters was empty. The heirs of a group are not in that list, and a build that starts again leaves it. So the end of the guess ended the task, and `end` answered nobody.
Such a step of a batch build was also stopped like a guess, within the part of the slots that batch keeps.

**Fix.** A task ceases to be a guess when a build first wants it, whatever becomes of that build. For the kind, `end` checks that no build waits. If one does, the scheduler logs an error, and the build gets an empty answer and asks again.
The simulator and the dispatcher's tests fail on that error. A panic was the other choice, but the next host of the cell could meet the same state, and one step's second run is cheaper than a failover.

**Tests.** `TestTheEndOfAGuessSparesAStepThatOnlyAnHeirWaitsFor` and `TestAStepThatOnlyAnHeirWaitsForDoesNotGiveWayAsAGuess`. The planted bug "a dropped waiter (it joined a guess, which has ended)" shows that the simulator sees the check.

**Wrong guess.** Going by the count of waiters alone would have made a guess again of a step that is kept for a superseding build.

**Cost.** One pass over the waiters of a task that ends without an answer.
