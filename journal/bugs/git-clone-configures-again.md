# A fresh clone of the same commit configures again

Found by a tester of the fix. One of its two forms is open. Compilations stay hits in both, and 0.10 had neither.

**For another user's settings: fixed.** A generator that asked `git describe` ran again for a user with `core.autocrlf` or `core.quotePath`, since every question read the one answer with all of `core`. Those two and `core.eol` now have answers of their own, which only the commands that heed them read. That costs nothing. The test is `TestAVersionDoesNotDependOnSettingsForFiles`.

**For packed tags: open.** A generator with a recursive glob runs again in a clone whose tags are packed, if they had files in the first checkout. The glob lists `.git/refs/tags`, which has [its true names](git-had-no-tags.md), and those differ.

**Fixes that we weighed, and did not build.** A file for every tag, or for none, gives both clones one listing. But a project that takes its version from that listing would then get a false one, which is worse than a second run.

**Test.** `fresh-clone-misses-for-packed-tags.sh`, in `test/known`, is marked.
