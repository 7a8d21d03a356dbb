# A step's page shows only 20 outputs

**Found by** a tester of the dashboard. It is open.

**How it shows.** The others have no link, and nothing says that there are more.

**Cause, as read.** The template's `few` drops the count of the rest.

**A fix to try.** List the rest on a page of their own.

**Test.** `TestAStepsPageLeadsToEachOfManyOutputs` is marked.
