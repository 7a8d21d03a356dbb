# A worktree below `.git` uploaded an ignored file

Found by a tester of the clients.

**How it showed.** In a worktree from `git worktree add .git/wt/feature`, an ignored `.env` was uploaded, and the project got no commit.

**Cause.** Any path with `/.git/` in it counted as git's own, and a named directory there was taken whole.

**Fix.** The search for the checkout goes up from the path, and stops at a `.git`. A path is git's own only if that search finds no checkout.

**Cost.** None.

**Test.** `TestSourcesAreGitsOwnListInRandomCheckouts`, in four of its kinds.

**Marked.** `quarry ninja` still takes every path with `/.git/` in it for git's own, in `layout.IsGits`. So it sends no source from such a worktree, and each edge fails on the cluster and then runs on the user's machine. The script `below_a_git_directory` shows that.
