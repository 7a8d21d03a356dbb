# The bound on directories that are held at once goes by what is remembered (open)

**How it shows.** One step merges directories whose listings are past a ninth of `memory_bytes`, or 1 GiB. The build passes on a scheduler that remembers them, and fails with `limit_exceeded` on one that must fetch them.

**Cause.** Only fetched listings are counted. One batch of workspace searches, and one recovery of lost bytes, are counted in the same way.

**Why it is open.** A remembered identity or merge opens no directory. It would have to carry the size of all that it once opened, and searches and recoveries would have to work in parts.

**Test.** `TestTheDirectoriesOfOneStepCountWhetherOrNotTheyAreRemembered`.
