# The export of a subdirectory lost a source

**Found by** a tester of [the fix before it](git-dir-alone-leaked.md). No release had it.

**How it showed.** With `GIT_DIR` alone, `git archive HEAD:app` was unpacked into `src`. A tracked `app/table.gen` matched `*.gen`, and the build succeeded without it.

**Cause.** A copy's path had to end with the whole tracked path, and `src/table.gen` lacks `app`.

**Fix.** Only the last name counts. An ignored file is taken if a tracked file has its name and its bytes, and refused if some have only its name. An ignored directory is entered if a tracked one has its name, and each file in it is judged alike.

**Test.** Two rows of `TestGitSeesACheckoutAsInTheUsersShell`.

**Cost.** One more listing of the index, and more refusals, since more files share a last name. Both arise only with `GIT_DIR` alone, where no tracked file is at its path.

**Limit.** If an export puts a file at a tracked path, such as a `.gitignore` at the top, the directory is the work tree, as it is for git. Its ignored files are then left out.
