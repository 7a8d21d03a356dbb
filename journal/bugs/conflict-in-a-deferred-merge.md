# `--keep-going` left out a conflict in a large merge

**How it showed.** A step without a command has conflicting inputs, and only another such step takes it. That one also needs a step that fails. The build failed, and did not list the conflict.

**Found by.** A review of the evaluator.

**Cause.** A large merge is deferred until the last merge of its chain is made, and that one never was.

**The fix.** A build that has kept going as far as it can walks its graph again, and makes the deferred merges that nothing took. Those are only the ends of chains. Making every link could pass the [bound on merges](merges-by-the-walk.md), which was the reason to leave it open.

**Tests.** `TestKeepingGoingReportsAConflictInADeferredMerge` and `TestKeepingGoingMakesOnlyTheEndOfAChainThatNothingTook`.

**Cost.** Such a build, which has failed anyway, is walked once more, and runs no step for that. Not measured.
