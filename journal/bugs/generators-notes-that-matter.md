# Files that matter were taken for the generator's own notes

**Found by** a tester of CMake and Meson projects, before a release had it. After an unlisted source changed, Meson ran its old list of tests and installed its old list of files. A file configured into `CMakeFiles` stayed old. Both passed `--strict`.

**Cause.** All of `meson-private`, and every file directly in `CMakeFiles`, was left out of the comparison.

**Fix.** CMake's own few files there are named. Meson's plans for tests, benchmarks and installing are compared as commands, so a change fails with `stale`. They are pickles with sets in a random order, so they are read as words and the sets sorted.

**Rejected.** Meson's JSON for editors lacks install scripts, modes and `should_fail`.

**Tests.** `cmake/configured_into_cmakefiles` and `meson/unlisted_tests_and_data`.
