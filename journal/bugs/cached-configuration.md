# What CMake does only once outlived a change of release

**Found** on the real zlib and Expat, and again by an audit and a tester. zlib writes the template of `zconf.h` once, and notes that in its cache. Expat kept an answer for `HAVE_ARC4RANDOM`. After a checkout, both built from old headers with exit 0.

**Cause.** The generator's try kept the cache. To list zlib from its first build, as was done at first, told nothing.

**Fix.** CMake stores the user's options and its own notes in one file. But a first run with no options shows the defaults, and the options are among the entries that differ. A second first run gets those. What it writes once is given to the usual try, and compared like any file. If it answers a probe otherwise, and so makes other files, the build fails, and `--redo` drops those answers.

**Cost.** One or two whole configurations in a view: after a regeneration, if the project has probes, and with each try if it has such files.

**A wrong guess.** Which files are written once was remembered for good. From zlib 1.3.2 to 1.3.1 and back, that left the old header. It is now asked again for each manifest.

**Not covered.** An option [whose default has changed](unlisted-generator-sources.md).

**Tests.** `cmake/header_guarded_by_a_cached_variable`, `cmake/flags_guarded_by_a_cached_variable` and `cmake/probe_of_an_earlier_release`.
