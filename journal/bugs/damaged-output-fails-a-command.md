# A command fails on a built file that the user has damaged

**Open.** Found by the differential test's seeds 1,002,634 and 1,001,081. `ar` on the user's machine fails on its overwritten archive, or a compile on the overwritten header of a removed edge. Ninja would too, and a fresh directory builds. The failure names the edge, but not as `stale`, and `--redo` does not help. Removing the file does.

**Cause.** A command that fails on the disk is not tried without its old files. No fix was tried.

**Test.** `rules/command_fails_on_a_damaged_output`, marked.
