# A command failed on a damaged built file, and nothing named the file

**Found by** the differential test's seeds 1,002,634 and 1,001,081. `ar` on the user's machine failed on its overwritten archive, and a compile on the overwritten header of a removed edge. Ninja would too, but a fresh directory builds. `--redo` did not help.

**Cause.** A command that failed on the disk was not tried without such files.

**Fix.** It is, if it has edited outputs or has read files of unknown origin. If that succeeds, the build fails with `stale`, and says what to remove. That costs one try, after such a failure only.

**Test.** `rules/command_fails_on_a_damaged_output`.
