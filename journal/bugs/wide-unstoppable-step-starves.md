# A wide step that had been stopped twice starved behind narrow ones

**Found by.** A tester of the fix that [keeps such steps to half of the slots](unstoppable-steps-keep-the-farm.md), which caused it. No release had it.

**How it showed.** A batch step with three `cpus` did not end in 157 s, while 24 later builds did.

**Cause.** Admission went past a step that did not fit, and kept nothing for it. So each slot that came free went to a narrow one.

**Fix.** The steps that wait ahead of one count against its allowance, as those that run do. See [the options and the cost](../order-of-unstoppable-steps.md).

**Test.** `TestNarrowUnstoppableStepsDoNotOvertakeAWideOne`.
