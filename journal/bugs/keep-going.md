# Keeping going reported the wrong failures

**How it showed.** After the first failure, those of references, conflicts of inputs and cycles were dropped. A failure on an image that the build had left was kept. The timeline put a running step's time down to `evaluate`.

**Cause.** Failures without an identity could not be told from their repeats after a restart. The list outlasted every restart. The critical path always led to a failed step.

**Fix.** Each identity or node has one failure at most. On new images the list starts empty, and a failed identity counts again, without a run, only if the walk comes to it. Cycles are sought beside other failures. The path leads to a failure only if that ended the build.

**Tests.** `TestKeepingGoingReportsEveryKindOfFailure`, `TestKeepingGoingReportsTheFailuresOfItsLastImages` and `TestFailuresOfABuildThatKeepsGoing`.

**Cost.** None known.
