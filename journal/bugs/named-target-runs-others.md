# A target that `init` was given fails for another target's command

**Found by** an auditor of the manual's caveats. It is open.

**How it shows.** `build.json^app` ran an unrelated custom command and failed with it, where `ninja app` succeeds.

**Cause, as read.** Named targets share one translation with the tests, in which every compile waits for all that may make a header.

**A fix to try.** Give each a goal of its own.

**Test.** `named-target-fails-for-an-unrelated-command.sh`, in `test/known`, is marked.
