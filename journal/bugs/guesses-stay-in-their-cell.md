# Guessed steps use only the spare slots of their own cell

Open. Found by reading.

**How it shows.** With several cells, `speculate` starts fewer steps ahead than the farm has room for, if most of them have one command. A build then runs the rest itself, so only time is lost.

**Cause.** A guessed step becomes a task only as it starts, and a request for a loan needs a task that some build waits for.

**Why it stays.** A cell of the usual size has thousands of slots, and a guess seldom has that many steps. A loan for a guess would need a fourth priority in the lender's line, and a stop that counts for nothing.

**Test.** `TestGuessedStepsUseTheSpareSlotsOfOtherCells`, in `internal/dispatcher`.
