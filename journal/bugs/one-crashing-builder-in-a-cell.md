# One crashing builder fails a build while a sound one is busy in another cell

**Found by** a tester of the core. It is open.

**How it shows.** The only builder at home that fits a step dies five times. The build fails with `builder_lost`, which speaks of five builders.

**Cause, as read.** `countsAgainst` and `leastTried` look only at the cell's own pool, so each loss counts.

**A fix to try.** Count no second loss on one builder while any cell has an untried one.

**Test.** `one_crashing_builder_fails_build_in_its_cell.py`, in `test/known`, is marked.
