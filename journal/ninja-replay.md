# Replaying the user's options

**Problem.** CMake and Meson keep old settings by design. `quarry ninja` promises the files of a fresh directory, so it needs the user's configuring command, and 0.9 [guessed that](ninja-first-run.md) from help texts, patterns, git's log and bisection. Ten histories gave [old files with exit 0](bugs/generators-keep-old-settings.md), and each fix had been one more guess.

**The rule.** A fresh directory is what the recorded options and variables give in a wholly empty one. A setting is recorded as the user's only if nothing else can have caused it, or Quarry saw the command.
