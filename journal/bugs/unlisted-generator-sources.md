# The generator's files were old, and the build passed

**Found by** two testers of CMake and Meson projects, and an audit.

| how it showed | cause |
| --- | --- |
| A new `VERSION`, file in a glob or commit gave the old program, and a warning. | By design: a refusal for every such change would often be needless. |
| Above the CMake directory there was no warning. | Those looks were dropped. |
| A project that could not be configured passed `--strict`. | A try that failed was not listed. |
| `FetchContent` kept an old archive or patch. | The try kept `_deps`. |
| An edited `config.h` was built from. | Its signature was stored, and never compared. |

**Fix.** Every look counts, and after a change the generator is tried again. Other files are swapped, and other commands or an edit fail the build. It is tried without `_deps` first, then with it, and then in place; the last two list the manifest. A refusal for a file waits until the edges have run, since one may write it too.

**A difference needs a cause.** The user's run is not observed. It may have had other variables, and CMake's first run often differs from its second, which a try is. To swap then would undo the configuration. So a difference counts only after a look has changed, or is newer than that run. A second try rules out the clock, and a try of a first run rules out that. Any other lists the manifest.

**Cost.** One try after each such change, and one more and a second if anything differs. With `git describe --dirty` that is every edit. The first build waits for the try, which used to run beside it. The state has version 8. Version 7 opens, and its generator is tried again. Release 0.8 starts afresh on version 8, with a warning.

## A cached value has no fix

After `set(V 1 CACHE STRING "")` becomes `set(V 2 CACHE STRING "")`, the cache keeps 1. A user who configures the new sources with `-DV=1` gets the same `CMakeCache.txt`, byte for byte. The first directory is stale and the second is right, so nothing that reads them can tell. To list every cache that differs from the defaults would list every user who gives an option. The cache is therefore the configuration, as the manual says.

**Tests.** In `cmake/`: `sources_that_the_generator_does_not_list`, `version_from_above_and_from_git`, `version_in_source`, `generator_that_cannot_be_tried`, `generator_finds_its_old_file`, `fetched_archive_is_patched_anew`, `fetched_from_a_server`, `edited_configured_file` and `first_run_differs_from_the_second`. Also `meson/version_from_a_command` and `TestSeedsWithUnlistedSources`.

**Seeds.** The differential tests passed the 120 from 1,000,004 on. In 12 a listed edge excused a difference. A listed manifest excuses none.

**Real projects.** inih, zix, jansson, Expat, Google's benchmark and zlib each went through an edit, a commit, a `chmod` and checkouts of other releases: 54 builds, compared with fresh directories. Four were `stale`. In each a file differed, and `--redo` cured it: benchmark's version from git twice, Expat's probes, and zlib's template after a release that has none. Otherwise only logs, objects with coverage stamps and three files of zlib differed. Those come from `ZLIB_PREFIX`, an option whose default has changed.
