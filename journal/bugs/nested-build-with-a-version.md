# Open: a nested build with a version in one object is refused

**How it showed.** A `Makefile` among the sources puts `git describe` into one object's flags. After an edit of another file and a commit, the build fails until the user removes that object. One with a coarse time in it does the same, as `__DATE__` would on a new day. Ninja succeeds, with the old version.

**Found by.** A review of [the fix for nested builds](nested-build-keeps-old-objects.md), which brought it in.

**Cause.** Two tries without the object agree on other bytes, so it is stale. Nothing tells it from one that was compiled with old flags. It lies among the sources, where Quarry may not remove it.

**Rejected.** Undoing that fix, since a build would again pass with old code. Replacing the object, which the first rule of `quarry ninja` forbids. Neither was tried.

**What was mended.** The message said that no edge makes the file, although this one does. It now says that a clean build may lack the file, or have a different one.

**Way out.** Remove the object, or have the `Makefile` make it anew when the version changes.

**Cost.** A project that the sixth version built as ninja does now fails after each such change. The new message costs nothing.

**Test.** `rules/nested_make_keeps_an_old_version`, which is expected to fail.

**Outcome.** This is now a rule, and the failure says how to go on. See [the new rules](../ninja-rules.md).
