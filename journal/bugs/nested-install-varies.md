# The install of a nested build fails `--check`

Found by a developer, who reran the tests of translations with `--check`.

**How it shows.** An `ExternalProject` installs a program. `--check` fails as `nondeterministic` at its install edge, whose notes differ in one tick.

**Cause.** `cmake --install` is not taken for a nested build. It gives the copy the built file's time, cut to a whole second. `clock.read` knows only exact real times, so it counts the tick from the step's own start.

**Open.** No fix was tried. Times that were cut could be matched with the known ones, after those that the step gave out itself. Or an edge that copies times after a nested build could be marked as varying.

**Test.** `nested-install-fails-check.sh` in `test/known/testdata` is marked.
