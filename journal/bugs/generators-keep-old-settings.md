# `quarry ninja` keeps old settings of CMake and Meson

Found by a tester of `quarry ninja`. Release 0.8 does the same.

**How it shows.** It exits with 0 and other files than a fresh directory's, mostly also under `--strict`:

- An edit uses an option above its declaration.
- A build type or flag that another branch forced stays, and so do cached compilers, toolchain files and answers of `find_path`.
- Meson keeps a native file's old arguments, or an old default after `meson configure`.

**Cause.** The generator's cache holds both the user's choices and the project's own values, and the check takes some of the latter for choices.

**Fix.** [A replay with the recorded options](../ninja-replay.md). The linked worktree had another cause: git could not write its index in the try.

**Test.** `TestAnOptionThatAnEditUsesAboveItsDeclarationIsUnsetThere` shows the first case. That page names the tests of the others.
