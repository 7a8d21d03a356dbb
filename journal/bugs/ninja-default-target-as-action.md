# A default target passed for an action, and was never checked

**Found by** a tester of daily work with CMake and Meson. With `add_custom_target(x ALL BYPRODUCTS ...)`, a nested `make` kept an old program and a zip kept a deleted file, also under `--strict`.

**Cause.** Only the first output was looked at, which CMake never writes.

**Fix.** An edge is no action if any of its outputs exists, or if the default targets need it. If it writes no declared output, the directories that it makes count as outputs, so a deleted asset leaves the copy.

**A wrong guess.** In a manifest with no `default`, all is default, even `install`. Five tests showed that. There, only a build that names no target counts.

**Cost.** Such targets now run twice when something that they read has changed.

**Test.** `cmake/default_target_is_no_action`.
