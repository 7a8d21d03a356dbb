# What a translation's steps still do not hand on

Open. In these cases `quarry ninja --recipe` can leave other files than ninja would in that step, and does not notice. `TestTranslationGaps` in `test/e2e` shows each row.

**Found by.** A review of the fixes to the translation.

| case | why |
| --- | --- |
| All files that one edge or the generator writes have one time for later edges, so `cp -u` or `make` there cannot tell which is newer. | The real order depends on the clock's ticks: `sh -c 'echo >a; touch b'` gave both one time in 420 of 500 runs. Noting it would keep ordinary edges from repeating. Refusing would stop every nested `make`. |
| An edge notes a file's time, and a later one compares it, as `tar u` or a nested ninja does. It finds another time. | Each step places the times just before its own start. They must be recent for comparisons with the system's files, and a step that repeats cannot be told the clock of an earlier one. Fixed times in 2000 suited `tar u`, but failed those comparisons and a nested ninja too, so they were not brought back. An edge whose own command calls `tar u` [is refused](translated-tar-update.md); one that does so in a script is not. |
| An edge leaves something in `/tmp` under a name that the project does not spell out. For a dot directory, that is a path which is in neither its command nor a script that the command names. | Tools leave random names and dated state there, so handing it on would keep edges from repeating, and refusing would stop those tools. |
| The generator's `ulimit -n` and `ulimit -u` do not reach edges. | Every step has its builder's, so recording them would keep the generator from repeating. |

Two more have no test. A `__TIMESTAMP__` that is pasted together misses the times of an edge that dates over 100 files. Outside a step, a header that is itself a link out of the project is absent.

**Left to try.** The order of an edge's system calls repeats where its clock does not, unless it works in parallel. The sandbox would have to report that order.

An edge that does not repeat under ninja need not here either. `--check` fails on GCC's precompiled headers, and on an `ExternalProject`, whose own CMake and ninja write logs.
