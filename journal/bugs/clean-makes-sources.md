# After `quarry ninja clean`, the outputs of removed edges counted as sources

**How it showed.** With CMake: build, `clean`, build, and then move the rule of a generated header. The compile found the old header, and the build succeeded.

**Found by.** A tester of the clients, in a random comparison with clean builds.

**Cause.** An edge was a maker of every file that it had changed, also by removing it. A file with a maker was never left over, so the record of the edge that had gone was dropped.
The edges of another manifest in the build directory did the same, as with Ninja Multi-Config.

**Fix.** A removal no longer accounts for a file that is there, nor does an action's write that has since been replaced. An action that runs every time forgets a removal once the file is back.

**Test.** `rules/clean_then_an_edge_is_removed`, with an action, an ordinary edge and an edge of another manifest as the remover.

**Cost.** None.
