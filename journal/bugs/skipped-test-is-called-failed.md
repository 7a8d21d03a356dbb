# A skipped test is called failed if one in its `DEPENDS` fails

**Found by** a tester of daily work. It is open.

**How it shows.** `quarry test -R` for it alone exits with 1.

**Cause, as read.** `FailsOnlyForOthers` wants the test to have run.

**A fix to try.** Take a skip too.

**Test.** `skipped-test-fails-with-the-test-before-it.sh`, in `test/known`, is marked.
