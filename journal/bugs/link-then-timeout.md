# A step that hung on an input and its link was not run again

**Closed.** A guarded builder joins the names, and an unguarded one [repeats the run](../running-steps.md#the-reruns-that-are-left) after a timeout too. The test below now passes. The rest of this report tells how things stood before.

**How it showed.** A step made a hard link to an input in an overlay, and waited until `test a -ef b`. It ran once, and failed with `timeout`. In a workspace, `ln a b; cat b >>a` had not ended after 100 s, though `cat` refuses it at once on a plain disk.

**Found by.** A tester of the builder. The sixth version does the same.

**Cause.** [The two names are apart](links-to-inputs.md) in the first run. `toRaise` repeats no step that has ended with another failure than `step_failed`.

**Rejected.** Repeating after a timeout, which would double the wait for every hung step that links an input. It was not tried. The step fails, so no wrong result is recorded.

**Cost.** None, since nothing was changed.

**Test.** `TestAStepThatHangsOnAnInputAndItsLinkRunsAgain`, which is expected to fail.
