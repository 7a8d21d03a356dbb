# `--redo` took away sources that CMake would not fetch again

**Found by** a tester of `quarry ninja`. With `FETCHCONTENT_FULLY_DISCONNECTED` every build was `stale`. `--redo` moved the dependency to `.quarry/replaced`, and then ninja failed too.

**Cause.** The generator's try succeeded without `_deps`, so those files passed for leftovers.

**Fix.** A try that looks for fetched sources, and does not make them, counts as one that needs the network. And fetched files are never removed as leftovers, since CMake's stamps would outlast them.

**Cost.** With that option the manifest is listed.

**Test.** `cmake/fetched_sources_stay`.
