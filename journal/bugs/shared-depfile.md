# Edges that shared a depfile failed

**How it showed.** With eight compiles that name one depfile, builds ended with `open shared.d: no such file or directory`, with a failed edge, or with a refusal that named the depfile. Ninja builds them.

**Found by.** A look at the message of [a test that failed now and then](depfile-at-the-root.md).

**Cause.** One edge's end removed the file while Quarry was copying or removing it for another. A depfile that stays counted as each edge's own output, so each found it changed.

**Fix.** Edges on the user's machine that share a depfile take turns. One that stays may hold any of their bytes, and such an edge counts as one that ninja would run. A file that goes while it is being copied counts as absent.

**Test.** `test/ninja/testdata/language/shared_depfile.txtar`.

**Cost.** Those edges no longer run at once. Not measured.
