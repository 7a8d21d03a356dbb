# An upgraded builder kept its old cache for ever

**How it showed.** After an upgrade from any of the four releases, `scratch-NUMBER` stayed in the builder's directory, with all that it had cached.

**Cause.** A builder deletes its last scratch directory at the next start, also after a clean stop. Since it [spares an operator's directories](node-deletes.md), it had looked only for the new name.

**Fix.** It also deletes a `scratch-NUMBER` that has a released builder's layout: `blobs`, and the alarm file or a step's overlay directories.

**Test.** `TestABuilderKnowsTheLeftoversOfEveryRelease`. The layouts are those that the released programs left.

**Cost.** None.
