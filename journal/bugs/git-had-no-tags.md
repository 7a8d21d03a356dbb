# A project found no tags and no hooks in `.git`

Found by an audit of the open bugs.

**How it showed.** A project that takes its version from the names in `.git/refs/tags` got "none" with exit 0, where CMake gives v1.2. A look for a hook found it absent.

**Cause.** The `.git` of a step had neither. We held that neither could be refused, since recursive globs list every directory and projects install hooks. But a glob can be told apart, since it lists `.git/objects` too.

**Fix.** Each tag that steps get has its file, if it has one in the checkout. Each hook is a link to a withheld file, which a project may replace. A listing of the hooks, of the branches, or of tags of which some are withheld fails the step, unless that step has listed the whole tree.

**Cost.** A step that lists the whole project runs again for a new tag or hook, and has no hit from a clone with other such files. A project that reads one of the user's hooks fails.

**Not covered.** A step that lists the whole tree and also takes names from `.git/refs` misses other branches and their tags, which may not be uploaded.

**Tests.** `TestAProjectFindsItsTagsAndHooksInGit`, `TestWhatStepsGetOnlyInPartFailsTheBuild`. `TestAProjectMayInstallAHookThatTheCheckoutHas` passed before too, and guards against a needless failure.

**Marked.** `TestAProjectThatListsItsWholeTreeMissesNoBranch` shows what is not covered.
