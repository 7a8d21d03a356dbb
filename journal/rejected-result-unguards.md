# A step's result that was rejected left its edge due for ninja

**How it showed.** Quarry ran an edge on the cluster when ninja would not have, and could not use the result. Another edge failed before it ran again. The next build then ran the edges after it with no guard, and lost an edit.

**Found by.** Reading the code for [another fix](unreached-edges-are-due.md).

**Cause.** All edges of a round were taken out of ninja's log before any result was judged.

**Fix.** Each is taken out just before its files are put in place, and only paused if ninja would skip it.

**Test.** `rules/failed_after_a_result_was_rejected`. **Cost.** One append to the log for each edge, in place of one for each round; unmeasured.
