# With `GIT_DIR` alone, ignored files were uploaded

**Found by** reading the fix for [a hook that exports its files](export-in-a-hook-lost-a-source.md).

**How it showed.** `GIT_DIR` was set without `GIT_WORK_TREE`, and the working directory had no tracked file. A `.env` that git ignores there was uploaded.

**Cause.** Such a directory was taken for no checkout. The guess was that it holds an export, and so only tracked files.

**Fix.** It is a checkout, as it is for git. While no tracked file is at its path there, an ignored file is still taken if its path ends with a tracked one's and it has the bytes that the index has. Those are no secret. With that name and other bytes it may be a secret or an edited source, so the client refuses, and says to set `GIT_WORK_TREE`.

**Test.** Five rows of `TestGitSeesACheckoutAsInTheUsersShell`.

**Cost.** One call of git for each such copy. An export's ignored file that a filter has converted is refused, and one that the hook has generated is left out, as in any checkout. A project there that asks git gets that repository's answers, where it found no checkout.
