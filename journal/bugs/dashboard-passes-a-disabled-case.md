# The dashboard shows a disabled GoogleTest case as passed

**Found by** a tester of the dashboard. It is open.

**How it shows.** A case with `status="notrun"` counts as passed on its step's page.

**Cause, as read.** `junit.Run.suite` knows that status, and the dashboard's reader does not.

**A fix to try.** Have both use one verdict.

**Test.** `TestADisabledCaseOfGoogleTestIsShownAsSkipped` is marked.
