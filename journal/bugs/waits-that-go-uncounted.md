# Three kinds of wait for a builder went uncounted

**Found by.** A tester of the builders' fixes, and the third by reading the code.

**How it showed.** A builder that was stopped for 80 ms of each 85 recorded a probe's time limit. So did a paused one, if small `sendfile` calls had filled the step's log pipe.

**Cause.** A wait counted only if one thread was in the same sleep at two looks, 100 ms apart. A pipe counted as full by its bytes, though each transfer takes one of its 16 slots. And a thread whose tracer waits for a file seems merely asleep.

**Fix.** Each look is now [a sample of its round](../held-up-runs.md). A round counts if the step was waiting and the builder was stopped in it, however briefly, or if the server was late twice running by more than a busy machine explains. The kernel is asked whether the pipe is full. A held call counts as a waiting thread.

**Tests.** `TestManyShortWaitsForABuilderAddUp` and `TestAPipeThatSmallTransfersHaveFilledCountsAsFull`.

**Cost.** A few more system calls for each read of a log, and a look at a step's threads whenever the file server takes 5 ms. Both are unmeasured.

**What was not chosen.** Counting every answer of over 25 ms. On a machine with many busy threads for each processor, sound answers take that long.
