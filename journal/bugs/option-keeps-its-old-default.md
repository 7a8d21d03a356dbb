# A cached option kept its value when its default changed

**Found** on the real zlib. `option(FAST "" OFF)` becomes `ON`. A fresh directory has it on, and the build kept it off, under `--strict`, as ninja does.

**Cause.** CMake's cache [does not say](unlisted-generator-sources.md#a-cached-value-has-no-fix) whether the user gave a value.

**Fix.** A [try without options](../ninja-first-run.md) shows which entries are defaults. If one of those changes, and that makes other files, the build fails with `stale`.

`--redo` does not decide. A user who gave the old default on purpose has the same cache, byte for byte, and would get a program without that choice. The message gives the command for either. The marked test had demanded the new default after `--redo`, and now demands the failure and both remedies.

**Cost.** That user's build is refused once.

**Open.** A default that changes before Quarry's first build passes for a choice. So does one that changes while the recorded variables cannot be read. By the same proof, nothing can tell. A switch also passes for a choice if its default followed another's from the start, or if the project cannot be tried without it.

**Tests.** `cmake/option_gets_another_default`, and `cmake/default_changes_before_the_first_build`, marked.
