# A node deleted an operator's directories

**How it showed.** Started with `--dir /srv`, a scheduler deleted `incoming/`, `outgoing/` and `damaged/`, and a builder deleted `scratch-notes/`.

**Cause.** Nodes took every such name for a leftover of their own.

**Fix.** A node leaves a mark, `.quarry-ROLE`, and refuses an unmarked directory in which one of its names holds data (`datadir`). A released node's directory is known by its store.
Builders keep nothing to be known by, so their directories are now called `scratch-quarry-*`.
Refusing every directory that is not empty was simpler, but would have stopped released nodes that keep their data beside other files.
What an operator puts under one of those names after the mark is there is still the node's to delete.

**Test.** `TestANodeDestroysNoFileOfTheOperators`, which tries each name that running nodes have made.

**Cost.** None. A released builder's directory is [known by its layout](released-scratch.md).
