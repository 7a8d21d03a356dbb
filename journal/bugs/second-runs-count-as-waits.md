# The alert for added waits fires on an idle farm

**Found by** a tester of the operator's tools. It is open.

**How it shows.** The planned second run of a `portable` step counts as a wait, and so does a failed attempt.

**Cause, as read.** The chain of a build's steps takes one run for each, and all the rest is called a wait.

**A fix to try.** Add a step's earlier runs to the chain.

**Test.** `added_wait_alert_fires_on_an_idle_farm.py`, in `test/known`, is marked.
