# Building one configuration removed the other's undeclared files

**How it showed.** With Ninja Multi-Config, an edge of Release that looked in Debug's directory removed Debug's `POST_BUILD` copies. An install of both exited with 0 and lacked them.

**Found by.** A review of [the fix for shared files](configurations-share-a-file.md), which caused it.

**Cause.** The other manifest's edges passed for edges that are gone. Their files were hidden even from actions, and removed once an edge had missed them.

**Fix.** Such files are only set aside, and never for an action.

**Wrong guess.** Showing them also to edges that may yet prove to be actions, as the files of other targets are. Release then added to Debug's file.

**Test.** `cmake/configurations_keep_their_files`.

**Cost.** None known.
