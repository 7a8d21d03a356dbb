# In a hook of a linked worktree, an exported tree lost a source

**Found by.** A tester of the fix.

**How it showed.** A hook exported the staged files to `src` in a scratch directory, and built them from that directory. A tracked file that matches a rule of `.gitignore` was left out, and the build succeeded without it.

**Cause.** Git gives such a hook `GIT_DIR` alone, and then takes any working directory for the top. [We did so too](git-in-the-users-shell.md), though the index matched nothing there.

**Fix.** That directory is no checkout if the index has files and none of them is there.

**Test.** Two rows of `TestGitSeesACheckoutAsInTheUsersShell`.

**Cost.** With `GIT_DIR` alone, a look for the first tracked file. A directory that happens to have a file at a tracked path still counts as the work tree, as it does for git. A stricter rule would upload ignored files of a real one.

**What that broke.** A second tester ran a build with `GIT_DIR` alone from a *subdirectory* of the work tree. None of the index's paths was there, so it was no checkout, and an ignored file was uploaded, as in 0.10. A directory now also counts if it has a tracked file and ends with the rest of that file's path. The same test has a row for it. A subdirectory with no tracked file [still leaked](git-dir-alone-leaked.md), so this fix is now replaced.
