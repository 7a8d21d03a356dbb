# Edits of a source were called harmless

**Found by.** A tester of daily work with CMake.

**How it showed.** A project caches `git describe --dirty`. After two edits were taken back, the program still said `v1-dirty`. Reading found the reverse: an edit between configuring and the first build had the clean version recorded as an option.

**Cause.** A source whose one edit had changed no setting got only a regeneration from then on, which keeps the cache. And a new size or time never counted against a new setting.

**Fix.** The list of harmless sources is deleted, so each change that the generator can see has a replay. A new size or time after CMake's run counts against each value that the project's scripts can compute.

**Cost.** In a project that asks git whether it is dirty, or a Meson project that runs a command, each edit has one first run of the generator in place of one regeneration, so its probes run again. On a busy machine that took about 10 s for Expat with such a question added. Expat as it is has no replay for an edit of a source. An edit between a `-D` and the build is refused once if the project also computes that setting.

**Tests.** `cmake/cached_version_says_dirty`. `cmake/status_of_a_source_is_cached` asked for the short cut, and now asks for the replay.
