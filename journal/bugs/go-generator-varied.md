# Go's generator and tests did not repeat

Found by a tester of the clients.

**How it showed.** Once its outputs were collected, `quarry test` of an unchanged module failed as `nondeterministic`, for everybody. So did `--check`, at once. A passing test that wrote a log beside itself did the same.

**Causes.** The steps of vet were added in the order of a map, and each task's file is named by the number of steps so far. And a test is a workspace step, so all that it leaves in the project is in its output.

**Fix.** The imports are sorted. Naming the files by their content would not have been enough, since two steps of one name are numbered in that order too.
Each test's step has `"reproducible": false`, as those of CMake and Meson do. To keep only `out` we would have had to remove the rest, which makes the step depend on the listing of every directory, or teach `discard` to take directories.

No entry of 0.10 is met again: the generator runs the client's program, which has changed, and so has the builders' behaviour.

**Cost.** `--check` passes over Go's tests, but not over their compiles or vet. `quarry test --runs` repeats them.

**Tests.** `TestGoRepeats` builds, checks, has everything collected, and builds again. `TestDailyWorkRepeats`, `TestVendoringRepeats` and `TestExamplesRepeatOnceCollected` do that for all else that Quarry generates, and found nothing.

**The search for more.** Once, 123 end-to-end tests of translations, daily work and `vendor` ran with a `--check` after each success, about 500 in all. Those that differed have commands that vary on purpose, or a generator that lacks the mark which `init` gives it, but for one.
The install edge of an `ExternalProject` fails `--check`: CMake cuts a built file's time to seconds, `clock.read` then does not know it, and the tick in the notes depends on when the step began.
