# `why` compared a step with another step of its name

**Found by.** A tester of the dashboard.

**How it showed.** With a debug and a release recipe, it blamed `-O0` for an edit of `main.c`. Among fifty `util.o`, it gave another library's digest. After 34 other builds it found nothing, and its advice named no command.

**Cause.** The first step of that name with one difference won. Nothing said which recipe file a build came from.

**Fix.** A build records a hash of that file's path, and those builds are searched first. A run that another step of this build still has is passed over. If several fit equally, it says so and names no cause. Among other files, it prefers the same command, and says that the file was another. Going by the command alone was rejected: it fails when a flag does change.

**Cost and limits.** 8 bytes for each build, from protocol 9 on. Builds of earlier clients, and of `quarry ninja`, have no such hash.

**Tests.** `TestWhyComparesAStepWithItsOwnEarlierRun`.
