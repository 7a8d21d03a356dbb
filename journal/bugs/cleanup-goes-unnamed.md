# A cleanup that cannot run goes unnamed beside another failure

**Found by** a run in which both happened. It is open.

**How it shows.** CTest lists a test's `DEPENDS` as failed, and its fixture's cleanup as not run. The summary of `quarry test -R` has only the first. The exit code is right.

**Cause, as read.** Not traced.

**A fix to try.** Name each test of the step that CTest counts as failed.

**Test.** `TestAChosenTestNamesACleanupThatCannotRunBesideAFailure` is marked.
