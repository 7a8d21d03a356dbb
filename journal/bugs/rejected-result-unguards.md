# A step's result that was rejected left its edge due for ninja

**How it showed.** Quarry ran an edge on the cluster when ninja would not have, and could not use the result. Another edge failed before it ran again. The next build then ran the edges after it with no guard, and lost an edit.

**Found by.** Reading the code for [another fix](unreached-edges-are-due.md).

**Cause.** All edges of a round were taken out of ninja's log before any result was judged.

**Fix.** Each is taken out just before its files are put in place, and only if ninja would run it. Any other keeps its line, and its new times are listed first.

**Tried.** Pausing the line of one that ninja would skip. A review killed the build just then, and real ninja ran that edge and the next.

**Tests.** `rules/failed_after_a_result_was_rejected` and `rules/killed_while_a_result_is_placed`. **Cost.** One append to the log for each edge, in place of one for each round; unmeasured.
