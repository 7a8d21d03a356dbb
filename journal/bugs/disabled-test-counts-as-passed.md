# A disabled test that another depends on counts as passed

**Found by** a tester of daily work. It is open.

**How it shows.** It does so in the summary and in the JUnit file.

**Cause, as read.** The reader of CTest's results does not know the status `disabled`.

**A fix to try.** Leave such a case out.

**Test.** `disabled-test-is-reported-as-passed.sh`, in `test/known`, is marked.
