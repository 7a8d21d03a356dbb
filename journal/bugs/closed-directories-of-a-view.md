# An edge that walks the checkout failed on a view's directories

**Found by** a tester without root. `find` in a custom command met `Permission denied` in `.quarry/staging`.

**Cause.** The kernel makes an overlay's work directories with mode 000, and an edge's try is still there when it runs on the disk.

**Fix.** They are opened to their owner as soon as the overlay is mounted.

**Test.** `rules/edge_walks_the_build_directory`.
