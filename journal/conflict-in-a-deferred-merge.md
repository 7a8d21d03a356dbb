# `--keep-going` can leave out a conflict in a large merge (open)

**How it shows.** A step without a command has conflicting inputs, and only another such step takes it. That one also needs a step that fails. The build fails, and does not list the conflict.

**Cause.** A large merge is deferred until the last merge of its chain is made, and that one never is.

**Why it is open.** The build would have to make all its deferred merges at its end, which can pass the [bound on merges](merges-by-the-walk.md). The conflict shows once the other failure is mended.

**Test.** `TestKeepingGoingReportsAConflictInADeferredMerge`.
