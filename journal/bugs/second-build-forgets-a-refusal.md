# The build after a refusal overwrote the edit

**How it showed.** The user edited an edge's declared output, and Quarry made that edge's input anew for an unlisted change. The build was refused, and named the file. The next one, with nothing changed, overwrote it and succeeded.
If ninja had made the output, the edit stayed, but the second build passed in silence.

**Found by.** Reading the code for [another fix](unreached-edges-are-due.md).

**Cause.** A refusal logged the edge as up to date, lest the new input make it due. The output then had the very time of that line, as if ninja had just written it.

**Fix.** A refusal logs nothing. That other fix keeps the edge from being due.

**Tests.** `rules/refused_twice` and `rules/refused_twice_after_ninja`. **Cost.** None.
