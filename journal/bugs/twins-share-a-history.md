# Steps that have become identical have no history

**Found by** a tester of the dashboard. It is open.

**How it shows.** Two packages have a step of one name, and both inputs change to one value. `why ID a^only` says that it has no earlier run, since several fit equally.

**Cause, as read.** Not traced. The two are one step in the later build.

**A fix to try.** Compare by the route that the user has named.

**Test.** `TestWhyKnowsTheHistoryOfAStepThatHasBecomeAnothersTwin` is marked.
