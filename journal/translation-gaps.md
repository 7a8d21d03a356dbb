# What a translation's steps still do not hand on

Open. In these cases `quarry ninja --recipe` can leave other files than ninja would in that step, and does not notice. `TestTranslationGaps` in `test/e2e` shows each row.

| case | why |
| --- | --- |
| All files that one edge writes have one time for later edges, so `cp -u` or `make` there cannot tell which is newer. | The real order depends on the clock's ticks, so noting it would keep the edge from repeating. |
| Those times lie in 2000, before the system's files. So an `ExternalProject` runs CMake a second time, and its `build.ninja` differs in a few lines. | With real times, an edge that packs an earlier edge's files would not repeat. |
| Two edges that nothing orders link one file, or one links it and one changes its mode. A later change through one name misses the others. | Each edge names the file for itself. Refusing such edges would stop builds that never change it. |
| An edge leaves something in `/tmp` under a name that the project does not spell out, or in a dot directory of the home that fewer than two commands name. | Tools leave random names and dated state there, so handing it on would keep edges from repeating. |
| The generator's `ulimit` does not reach edges, nor do extended attributes (no test). | Limits also depend on the builder, so recording them would keep the generator from repeating. |

Two more have no test. A `__TIMESTAMP__` that is pasted together misses the times of an edge that dates over 100 files. Outside a step, a header that is itself a link out of the project is absent.

An edge that does not repeat under ninja does not here either. `--check` fails on GCC's precompiled headers, and on an `ExternalProject`, whose own CMake and ninja write logs.
