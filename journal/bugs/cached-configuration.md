# Open: a file that the generator writes only once stays as it was

**How it shows.** zlib's CMake writes the template of `zconf.h` once, and notes that in its cache. Each regeneration copies the old template. After a checkout of newer sources, `quarry ninja` builds `libz.so` from the old header, as ninja does. A fresh build directory gives another library, and nothing is listed.

**Found by.** A tester of ninja's rules, on the real project.

**Cause.** The generator's cache counts as the user's configuration, and a try of the generator is used only for the names of its files.

**Cures, none tried.** A try without the cache would lose the options that the user chose, since CMake stores those and its own notes in one file. It could still list, as unverified, each edge that reads a file which the generator writes only when it has no cache. That would also list every result of a cached check. A header that is itself written only once is already listed, as a file of unknown origin; the first form of the test had that, and passed.

**Test.** `cmake/header_guarded_by_a_cached_variable` is marked.
