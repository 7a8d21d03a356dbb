# A program that only looked could make a step run twice

**Closed** by [files that have no path](../running-steps.md). No visit is watched for, and no step runs again for one. `TestNothingOnTheBuildersDiskReachesARunningStep` shows it. The rest of this report tells how things stood before.

A step with few inputs gets [copies](../kept-copies.md), and may change them. [What changed in place before any visit](du-fails-a-build.md) is its own doing. But once `du` or a backup has listed the builder's scratch directory, the builder cannot tell whose change it was. So it runs the step again, under an overlay, although nothing failed, and [again](directories-by-staging.md) if the two runs differ.

**Found by.** A second reading of the builder.

**Cause.** The kernel tells who wrote a file only to a privileged listener. Trusting the change would let damage from outside into the trace.
Nor can the builder hide the copies: whatever is on its disk has a path, which root may follow. A private tmpfs has none, but would put all that the step writes in memory, and has directories of another look.
An overlay for every step would close this. But no step could then rename an input directory, and kept copies make a cold build 1.4 times as fast.
[Five ways to hide the copies or to name the writer](visitors-add-files.md) failed, FUSE among them. Neither an overlay for every step nor a privileged listener was built.

`TestAVisitorWhoOnlyLooksRunsNoStepTwice` shows it. A copy that the step moved, replaced or removed [is in doubt](moved-input-removed.md) even if the visit came later, as `TestAMoveBeforeTheFirstVisitIsTheStepsOwn` shows.
It is worse for a step that acts otherwise under an overlay, if every run is in doubt:

| the step | what happens | shown by |
| --- | --- | --- |
| repeats its outputs, or fails under an overlay | It ends with `builder_lost`. | `TestSteadyVisitsChangeNoOutcome`, `TestAStepThatRenamesAnInputSucceedsDespiteSteadyVisits` |
| never repeats them | The overlay's result counts. Its inputs were right, but it saw an overlay's directories. Refusing it would fail every such step that only prints the time. | `TestSteadyVisitsShowAStepThatNeverRepeatsItsUsualDirectories` |

Without privileges, each way that was tried to tell the step's change from a visitor's failed. So while steps get copies, the second run cannot go unless the guard does. The time that such runs cost is unmeasured.
