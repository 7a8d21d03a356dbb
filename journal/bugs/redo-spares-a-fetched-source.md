# `--redo` never mended a fetched file among the sources

**Found by** a tester of `quarry ninja`. After an edit in `FetchContent`'s `SOURCE_DIR`, every build advised `--redo`, which changed nothing.

**Cause.** For a file among the sources, `--redo` only ran the generator. Its stamps kept it from fetching again.

**Fix.** If the file is still stale after that run, it is kept, and the try's is swapped in.

**Test.** `cmake/redo_mends_a_source_behind_a_stamp`.
