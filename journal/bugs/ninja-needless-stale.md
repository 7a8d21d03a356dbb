# Cargo, Java, zip and chmod gave a needless `stale`

**Found by** two testers of CMake and Meson projects.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A first build with Cargo failed. | The record had the view's random names, so the disk's were strangers. | New files beside those names are the edge's. A change that its own run may have made is slight. | `rules/nested_build_makes_random_names` |
| A jar was stale once another JVM ended. | Each JVM opens the others' files in `hsperfdata_USER`. | That is a cache. | `rules/counters_of_another_jvm` |
| Ninja's zip was refused. | It stores times of access, which only a run on the disk moves. | A third try has other such times. Differences in only those bytes are none. | `rules/archive_has_a_time_of_access` |
| `chmod g+w CMakeLists.txt` was "an older file". | Times and modes stood in for a try. | [The generator's try](unlisted-generator-sources.md) decides. | `cmake/edited_configured_file` |

A debug build with Cargo is still listed from its second build on, since its library differs in every run.
