# An upgrade failed a build that needs two kinds of builder

**Found by.** A tester of the operator's tools.

**How it showed.** The builder with much memory was upgraded, and the one with many slots not yet. A build with a step for each failed after 105 s, with the false message that the image kept changing.

**Cause.** A new start looked only at the step that waited, so the build went to and fro until it had used up its 32 starts.

**Fix.** A build remembers the needs that have moved it, and goes only where all are met. If no image meets them all, it waits, for an hour at most. `TestABuildWaitsForTwoKindsOfBuilderToHaveOneImage` shows it.

**What would not do.** Running each step where it fits: all of a build's results come from one image. Waiting without a bound: every build must end.

**Cost.** On a platform whose images differ for good, such a build fails after an hour, with `no_builder` and the true reason.
