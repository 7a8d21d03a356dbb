# The dashboard does not find a step by its route

**Found by** a tester of the dashboard. It is open.

**How it shows.** A search for `a^test`, as the table prints that step, gives "No step matches".

**Cause, as read.** `searchIn` looks only at the bare name.

**A fix to try.** Match the full name.

**Test.** `TestSearchFindsAStepByItsFullName` is marked.
