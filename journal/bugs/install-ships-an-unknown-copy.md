# `install` shipped a copy whose source went before the first build

**Found by** a tester of CMake projects. CMake copies a directory, a file in it is removed, and then Quarry builds for the first time. `install` shipped the old copy, under `--strict`.

**Cause.** No record has the file, and an action was checked only for files that a record has.

**Fix.** If the generator's directories hold a file of unknown origin that is older than the manifest, an action that installs or packs is tried first. If it reads that file it is listed, by rule 7: the user may have put it there. That costs up to five seconds, in such a directory only.

**Test.** `cmake/install_meets_a_copy_from_before_the_first_build`.
