# A sparse checkout uploaded an ignored file

Found by a tester of the clients.

**How it showed.** A clone had only `/app/` on the disk. Its `app/.env`, which the top `.gitignore` names, was uploaded.

**Cause.** Git reads a `.gitignore` that has the flag skip-worktree from the index. We asked with `check-ignore --no-index`, so those rules vanished.

**Fix.** If a tracked `.gitignore` above a path is not on the disk and has that flag, git gets a scratch index with only such entries.

Dropping `--no-index` would be shorter. But git then searches the whole index for each path, and takes a name such as `*.c` for a pattern: if that matches any tracked file, it is not called ignored.
With the scratch index only a name that matches the absent `.gitignore` itself, such as `*`, is in doubt, and the client refuses it by name.

**A wrong guess.** The test first took its list from `git ls-files` in the named directory. Run from a subdirectory, git 2.39 cuts the index down first, and so overlooks those rules too. The list now comes from the top.

**Cost.** One `lstat` for each tracked `.gitignore` above an untracked path. Where one is absent, three more runs of git for each round of questions.

**Tests.** `TestSourcesAreGitsOwnListInRandomCheckouts` compares with `git ls-files` in over twenty kinds of checkout, with random rules and files. `TestANameThatGitWouldTakeForAbsentRulesIsRefused`.
