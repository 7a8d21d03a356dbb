# Open: a build that was cut short lists outputs that it did not keep

**How it shows.** `quarry steps` of a cancelled build lists hits that the build never came to. Nothing stamped their outputs, so those may be collected before the build is forgotten. So may those of a build that failed on a bad reference before its walk was done. No other build is harmed: it reruns what is gone.

**Cause.** No list of a build's steps is stored. A query evaluates it again, as far as the trace allows, and a cancel ends the evaluation before it can stamp that much.

**What would fix it.** Running the walk of `evaluator/listed.go` after a cancel too, or recording how far the build came. `TestACancelledBuildRetainsAllThatItLists` shows the bug.
