# A rerun overwrote what git keeps

**How it showed.** A rerun that ninja would skip overwrote an edit of a tracked file under `.cache`. Another ran `git add`, and replaced what the user had staged.

**Cause.** Caches, and git's index with them, were exempt from the guard. Creating a file was never barred, so neither was a new object.

**Fix.** A tracked file is guarded wherever it lies. Such a rerun may add nothing to a repository that was there before it.

**Test.** `test/ninja/testdata/rules/rerun_spares_what_git_keeps.txtar`. **Cost.** An edge that rewrites a tracked cache runs only when ninja would.

**What is left.** The index stays exempt, since `git status` rewrites it. So a command that changes nothing else, such as `git read-tree`, is not stopped. That was not tried.

**A stopped git spun for ever.** That script left a `git add` at full speed: its handler of SIGTERM could no longer reset itself, and raised the signal again. What is left of a stopped command is now killed,
unless it is in the console pool, which has no process group. No test asserts that.
