# An edge that runs only when ninja would missed a change of a listed input

**How it showed.** Quarry made a file anew for a change that ninja overlooks. An edge that lists that file stayed stale, and the build succeeded, if that edge runs `sudo`, or if only ninja had run it to its end.

**Found by.** Reading the code for [another fix](unreached-edges-are-due.md).

**Cause.** Ninja would not run the edge, and nobody had seen it read the file.

**Fix.** The record of such an edge has a look at each listed input that another edge makes (`lookAtInputs`). If one gets other bytes, the build fails and names it.

If ninja ran the edge last, Quarry's first build took the inputs as it left them, until [a later fix](held-edge-misses-three-changes.md).

**Tests.** `rules/unobserved_edge_follows_a_remade_input` and `rules/held_edge_follows_a_remade_input`.

**Cost.** If such an input differs in every run, as by the time, a needless rerun of its edge fails the build until the later edge's output is removed or touched. That was already so for an edge that was seen to read it.
