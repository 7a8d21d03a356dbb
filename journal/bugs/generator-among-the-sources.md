# A build among the sources missed changes, and doubled appended files

**Found by** a tester of CMake projects, after `cmake -G Ninja .`

| how it showed | cause | fix |
| --- | --- | --- |
| A new file in a glob at the top, or a new tag, went unseen under `--strict`. | Looks at the build directory itself, and at any `.git` in it, were dropped. | Only in a separate one. |
| A file of `file(APPEND)` was swapped for one with each line twice. | The try ran on top of the user's file. | It is tried again without such files. If the generator is not known to make them from nothing, the manifest is listed. |

**Cost.** One more try for a project that appends, and one after each new entry at the top.

**Tests.** `cmake/in_source_with_a_glob_and_git` and `cmake/in_source_appends`.
