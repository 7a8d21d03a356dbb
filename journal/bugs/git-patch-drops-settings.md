# `git diff --no-index` dropped the user's settings

Found by a tester of the fix.

**How it showed.** With `diff.noprefix`, a step got `diff --git a/a b/b` where git gives `diff --git a b`, and the build passed. So it was with `diff.mnemonicPrefix`, `color.ui=always` and a `textconv`.

**Cause.** Those were listed as harmless, since no stored answer has a patch. But this command makes one in the step.

**Fix.** The client stores the names of the settings that shape a patch, in an answer of their own. If the command prints anything, such a setting refuses it by name, in the build directory too.

**Cost.** A setting that would not have changed this patch refuses it too, such as the `textconv` of other files. So does `--color`. Equal files and `--quiet` are answered.

**Not covered.** A command that prints nothing is taken to be free of settings, which is untrue where a `textconv` decides the exit code.

**Tests.** `TestAPatchOfTwoFilesHeedsTheSettings`, `TestAPatchInTheBuildDirectoryHeedsTheSettings`.

**Open.** A second tester found that the refusal of a patch is too wide. With `diff.algorithm` set, `git diff --no-index --name-only` is refused, though it prints only names.
