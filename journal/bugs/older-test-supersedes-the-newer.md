# An older `quarry test --supersede` cancelled a newer commit's

**Found by.** A tester of daily work.

**How it showed.** A job's machine stalled between two builds of its `quarry test`. Its next build cancelled that of the newer commit's job, and the older commit passed.

**Cause.** A group's builds were ordered by their acceptance, and each round of the command is a build of its own.

**Fix.** A later round names the place of the command's first submission, and the ledger records that as its place in the group. The first version [named the first build](retried-test-took-an-old-place.md).

**Rejected.** *A look for newer builds before each round.* The machine can stall between the look and the submission.

**Test.** `TestALaterBuildOfAnOlderCommandDoesNotSupersedeANewerCommands`.

**Cost.** A new field in a build's record, which counts from protocol 11. A job's next command, such as `quarry build`, still takes a new place.

**Marked.** `TestAnOlderJobsNextCommandSupersedesNoNewerCommitsBuild` shows that the next command then cancels the newer commit's build.
