# `install` and globs picked up the files in `.quarry`

**Found by** a tester of CMake projects. `install(DIRECTORY ... PATTERN "*.h")` on the build directory shipped the headers of the generator's tries, and an old one that had been swapped out. A `GLOB_RECURSE` put that old one on the include path.

**Cause.** Old files kept their names, and so did the files in the views of edges. Actions and the generator run on the disk, where nothing is hidden.

**Fix.** A kept file has a number for a name and no executable bit. A link becomes a plain file, and a tree is taken apart. A list has the paths and modes. What earlier releases have kept is renumbered by the next build.

Views lie in `~/.quarry`, if a rename from the build directory reaches there. A shell removes them if the build is killed. Otherwise they stay inside, and no action runs beside another edge.

**What failed.** A `~` after each name, with a try of `install`: `*.h*` matched it, and a project's own actions were not tried. And views in `/tmp`: a tester's cleaner removed a file in the middle of a try, whose spoilt output was swapped in.

| other way | why not |
| --- | --- |
| Keep the files in the user's home | A container's home is gone with it, and the files would outlast their build directory. |
| One archive | A copy needs room, a sync and the right to read. A rename needs none. |

**Cost.** A kept file is found through the list, and a kept repository must be put together again. An action that takes every file still gets `.quarry`, as it gets ninja's logs.

**Tests.** `cmake/install_by_a_pattern`, `cmake/install_by_an_open_pattern`, `cmake/own_action_takes_a_kept_file`, `rules/patterns_find_no_kept_file`, `rules/patterns_find_no_file_of_a_try` and `rules/action_beside_a_try_on_another_disk`. The second had demanded a refusal, and now demands the right files.
