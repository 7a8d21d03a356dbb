# A cached option kept its value when its default changed

**Found** on the real zlib. `option(FAST "" OFF)` becomes `ON`. A fresh directory has it on, and the build kept it off, under `--strict`, as ninja does.

**Cause.** CMake's cache [does not say](unlisted-generator-sources.md#a-cached-value-has-no-fix) whether the user gave a value.

**Fix.** A [try without options](../ninja-first-run.md) shows which entries are defaults. If one of those changes, and that makes other files, the build fails with `stale`.

`--redo` does not decide. A user who gave the old default on purpose has the same cache, byte for byte, and would get a program without that choice. The message gives the command for either. The marked test had demanded the new default after `--redo`, and now demands the failure and both remedies.

Testers then showed defaults that passed for choices:

| which | now |
| --- | --- |
| One that follows the user's option, such as a switch or what `find_library` finds | Each choice is left out in turn. One that comes out the same is none. |
| All switches of a project that cannot be tried without one of them | They are bisected. |
| A choice from before `cmake --fresh` | Options are forgotten when CMake makes its directory for the compiler anew. |
| A toolchain's flags, joined to `CFLAGS` | That part is remembered. |
| One whose new value only adds a file | The files of both runs are compared. |
| One that changed before Quarry saw it | The generator is tried on the sources of the commits in git's log of `HEAD`. If one gives that value, the build fails. Without such a log, the manifest is listed. |

**Cost.** A user who chose an old default, or the value that followed from another option, is refused once. A new choice can take one more run of CMake. Outside git, a user who gives an option and edits its file before the next build is listed, until the option is given with a type.

**Since then.** A default that was never committed still passed for a choice. [The replay](../ninja-replay.md) has replaced the table above: such a directory is now refused once.

**Tests.** In `cmake/`: `option_gets_another_default`, `defaults_that_follow_a_choice`, `choice_ends_with_a_fresh_configuration`, `toolchains_flags_behind_the_users`, `default_changes_in_git_before_the_first_build` and `default_changes_before_the_first_build`. `default_that_was_never_committed` has the last case.
