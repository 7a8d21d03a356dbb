# A file that the generator writes only once stayed as it was, unlisted

**Now listed as unverified.** zlib's CMake writes the template of `zconf.h` once, and notes that in its cache. Each regeneration copies the old template. After a checkout of newer sources, `quarry ninja` built `libz.so` from the old header, as ninja does, and listed nothing. It was found on the real project.

**Cause.** The generator is tried in an emptied build directory, to learn which files are its. That directory kept every input that the generator lists, and those counted as known. The template is one.

| option | verdict |
| --- | --- |
| Try the generator without its cache, and compare bytes. | Loses the user's options, since CMake stores them and its notes in one file. |
| Keep the inputs, and list those that the try does not write. | CMake does not write a file that is already right, so it takes a second try to tell. |
| **Keep only the inputs that an edge makes.** | Chosen. It drops an exception, and costs no further try. |

A generator that writes such an input each time makes it again, and it is known. Otherwise it is of unknown origin, and rule 7 lists the manifest. If the generator fails without it, as zlib's does, so is every generated file, and their readers are listed too.

**Price.** Nothing tells a fresh template from a stale one, so zlib is listed from its first build, and never passes `--strict`. The same holds for a file that a user puts in the build directory for the generator.

**Not covered.** The cache itself, and sources that the generator reads without listing them: see [unlisted sources](unlisted-generator-sources.md).

**Tests.** `cmake/header_guarded_by_a_cached_variable` and `cmake/flags_guarded_by_a_cached_variable`.
