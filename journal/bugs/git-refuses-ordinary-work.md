# The fix of git's answers refused three kinds of ordinary work

Found by a tester of the fix. All three built with 0.10.

## A setting that git never reads

**How it showed.** With `core.mergeoptions` in `~/.gitconfig`, a much-copied line, `git describe` failed the build. The advice to unset it "in this checkout" could not be followed.

**Cause.** Any setting in `core` that was not on the list of harmless ones refused every command. We had guessed that such settings are rare.

**Fix.** A setting in `core`, `diff`, `log` or `status` counts only if the user's `git help --config` lists it. Four that git reads without listing them count too, such as `status.color`.

**Cost.** One more run of git, only for a user with such a setting that is not known to be harmless. The four come from our knowledge of git, so another unlisted one would be passed over.

**Tests.** `TestASettingThatGitNeverReadsRefusesNothing`. `TestAnUnknownSettingRefusesTheCommandsThatMayReadIt` keeps its cases, and now has a git that lists their settings.

## A submodule that is ignored twice

**How it showed.** A submodule with `ignore = dirty` was patched in place, and `git diff --quiet --ignore-submodules HEAD` failed the build.

**Cause.** The option was refused for any change of a submodule, whatever its value.

**Fix.** The client stores which submodules have changed, and which values hide all of that. If the option's value is one, and the stored answer lists no such submodule, the option changes nothing.

**Cost.** The option is still refused where it would change the answer.

**Tests.** `TestASubmoduleThatIsIgnoredMayBeIgnoredAgain`, and seven more questions in the random walk.

## A temporary directory that is gone

**How it showed.** With a `TMPDIR` that no longer existed, the first edit made the checkout "unreadable".

**Cause.** The copy of the index had no other place.

**Fix.** It then goes to the client's cache. If that cannot be written either, the error says to set `TMPDIR`.

**Test.** `TestADirtyCheckoutNeedsNoTemporaryDirectory`.
