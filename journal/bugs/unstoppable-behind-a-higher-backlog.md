# A step that was stopped twice can wait behind a whole backlog of such steps of a higher priority

**Status.** Open.

**Found by.** A developer, while [giving such steps one order](../order-of-unstoppable-steps.md).

**How it shows.** One user has 40 normal steps and a batch step with six `cpus` on eight slots, all stopped twice. The batch step starts only when the normal ones have ended. Normal steps are stopped only for fair shares, so such a backlog is rare. On fewer than four slots, a narrow step waits in the same way.

**Cause.** A lower priority keeps one such step only if it fits the allowance beside a higher one's.

**Why it is open.** Keeping room for it would have urgent steps wait beside idle slots, for as long as a batch step runs or hangs.

**Test.** `TestAWideUnstoppableStepGetsPastABacklogOfAHigherPriority`.
