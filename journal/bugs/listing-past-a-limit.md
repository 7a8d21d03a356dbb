# `steps` cut short the list of a build that ended at a limit

**How it showed.** A build ran a small recipe's step, and then failed with `limit_exceeded` at a generated recipe. Its list lacked that step, with no error.

**Cause.** A query has every result at once, so it can come to the limit sooner than the build did. It took an equal failure for proof that it had come as far.

**Fix.** A query that meets a limit with fewer results than the build had gives an error in place of a list. A question about one step is still answered if the query came to that step.

**Test.** `TestABuildThatEndedAtALimitIsListedWholeOrNotAtAll`.

**Cost.** Such a build has no list of steps and no timeline. Going on past the limit would give up the bound on a scheduler's memory.
