# The JUnit file leaves out Go tests that could not be built

**Found by** a tester of the clients. It is open.

**How it shows.** So does the count. The exit code is right.

**Cause, as read.** Only tests whose steps were resolved are known.

**A fix to try.** Have the generator list the chosen packages.

**Test.** `go-junit-omits-tests-that-could-not-be-built.sh`, in `test/known`, is marked.
