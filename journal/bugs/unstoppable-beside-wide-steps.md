# A step that cannot be stopped again can keep out one that needs its whole builder

**Status.** Open. No design can mend it on a farm of one builder.

**Found by.** A developer, while [keeping such steps to half of the slots](unstoppable-steps-keep-the-farm.md).

**How it shows.** A hung step with two `cpus` has been stopped twice, and runs on the only builder, which has four slots. Another user's step needs all four, and waits until the first one's timeout. Likewise, a hung step that is itself as wide as the farm keeps everybody out in its third run.

**Proof.** Every build ends, so the third run must start at some time. Nothing tells it from a sound long step. A step is stopped at most twice, so that run keeps its slots, and whatever needs them waits.

With several builders, one could be kept free of such steps. That was not built: a sound step could then wait beside that idle builder, behind steps that may not be stopped either.
The half that is left can also fill with other users' hung steps, since nobody's only slot is taken.

**Test.** `TestAStepAsWideAsTheFarmGetsPastAnUnstoppableOne`.
