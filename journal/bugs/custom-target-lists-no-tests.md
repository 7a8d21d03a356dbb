# `quarry test` passes without the tests that a custom target outside `all` lists

**Found by** a tester of the fixes of `quarry test`. It is open, and release 0.10 does not have it.

**How it shows.** A custom target that `init` was given runs a script, which writes a list of tests that CTest includes as `OPTIONAL`. The target declares no `BYPRODUCTS`. `quarry test` exits with 0, and the failing test of that list never runs.

**Cause.** `quarry test` runs no command outside `all` but links and rules that declare a `.cmake` file, since [such a command could renew a stale source](test-ran-an-unasked-command.md) and so pass a failing test. Nothing in the manifest says that this one lists tests. We kept that fix: its false pass needs only a test that names a file, while this one needs a home-made, undeclared listing.

**A fix to try.** The listing of the tests is observed. If it has looked for a file in the build directory that is absent, and the recipe has custom commands outside `all`, refuse by name.

**Test.** `custom-target-lists-no-tests.sh`, in `test/known`, is marked.
