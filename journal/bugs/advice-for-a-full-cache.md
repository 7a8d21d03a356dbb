# One more node did not end a full cache

**How it showed.** The manual said to add a cache node. Beside three full ones, a fourth changed nothing.

**Found by.** A tester of the operator's tools.

**Cause.** A write needs two nodes with room, so the refusal was right, and the advice wrong.

**Fix.** The manual says to add two, which the tester showed to work. No code changed, so there is no new test.

**Cost.** None.
