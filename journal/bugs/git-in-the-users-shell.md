# Git was asked otherwise than in the user's shell

Found by a tester of the clients, after the first fixes of the choice of sources.

**How it showed.** In each of these, `git status` called `.env` ignored, and it was uploaded:

1. `~/work` is a link, and the rules come from `[includeIf "gitdir:~/work/"]`.
2. A linked worktree's `.git` is a link to its directory in the repository.
3. The work tree has no `.git`, and `GIT_DIR` and `GIT_WORK_TREE` name it.
4. The index has `.env/README`, and a file has taken that directory's place.

**Causes.** Each time we had judged for git. It ran in the resolved path, while it matches `includeIf` against `$PWD` too. Our test for a repository did not know `commondir`. The variables were dropped. And a name counted as tracked if anything below it was, whatever lay on the disk.

**Fixes.**

1. Git runs at the top as the user spells it: by the working directory, or else by a path that was named through a link.
2. The test takes every directory that git would, and git refuses the rest.
3. If either variable is set, git says once which tree they name. A directory's own `.git` still wins. So does the checkout around, if git only took the working directory for the top, as it does in a hook.
4. Only a directory is tracked by what lies below it.

**A wrong guess.** The first fix called the third a limit, in the manual. A leak that the user's own git can prevent is none.

**Cost.** Two runs of git if one of the variables is set.

**Tests.** `TestGitSeesACheckoutAsInTheUsersShell`, two more kinds in `TestSourcesAreGitsOwnListInRandomCheckouts`, and a row of `TestWhatGitIgnoresIsLeftOut`.
