# A translated test misses the files of an earlier test that it does not declare

Open.

**Found by.** A tester of real projects.

**How it shows.** One test writes a log, and the next demands that it has no error, with no `DEPENDS`. Alone it finds no log, and passes. Plain `ctest` fails.

**Cause.** Each test runs alone. Its verdict is that of `ctest -R`, and one of those that `ctest -j` or `--schedule-random` can give.

**Left to try.** Running the whole suite once more in order is right, and gives up all that steps gain.
Each test could instead be asked for again over the files of all earlier ones, which is a hit unless it looked at one. Layers would have to carry the tests' removals, and fixtures must not run over their own files.

**Test.** `TestTranslatedTestReadsAnothersFile`, expected to fail.
