# A regeneration that ninja would skip is not guarded

**Open.** Quarry also runs the generator when one of its sources is replaced by an older file, and to learn whether it makes a suspected leftover. If the generator writes a file that the user has edited, the edit is lost.
Ninja would have lost it too, but only at the next regeneration of its own.

**Cause.** The generator is not observed, so nothing stops or undoes it.

**Test.** `test/ninja/testdata/rules/regeneration_that_ninja_would_skip.txtar`. No fix was tried. One would be to run it as an `attempt`, with the build directory's own files allowed.
