# `quarry replay` calls another failure the same as the cluster's

**Found by** a tester of the operator's tools. It is open.

**How it shows.** The step exited with 1 there and with 7 here, and `same_as_cluster` is true.

**Cause, as read.** Only the failures' names are compared.

**A fix to try.** Compare the exit code or signal too.

**Test.** `replay_calls_another_failure_the_same.py`, in `test/known`, is marked.
