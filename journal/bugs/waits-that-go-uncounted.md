# Two kinds of wait for a builder go uncounted

**Open.** Found by a tester of the builders' fixes.

**How it shows.** A builder that is stopped for 80 ms of each 85 records a probe's time limit: `TestManyShortWaitsForABuilderAddUp`. So does a paused one, if small `sendfile` calls have filled the step's log pipe: `TestAPipeThatSmallTransfersHaveFilledCountsAsFull`.

**Cause.** A wait counts only if one thread is in the same sleep at two looks, 100 ms apart. And a pipe counts as full by its bytes, though each transfer takes one of its 16 slots.

**To try.** Count a late answer whenever a thread waits at the look, and poll the pipe's other end. No fix was tried.
