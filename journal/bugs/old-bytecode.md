# Old bytecode in a build directory

An edge could get stale code from a `__pycache__` in the build directory, and `quarry ninja` listed nothing.

Python trusts cached bytecode while its module keeps its size and its time in seconds. A generated module can change and keep both, if it has a fixed time or is made twice in a second. Ninja then uses the old code too, but a fresh build directory would not.
It was found with scripts that keep state in directories of various names, each compared with a fresh build directory.

The cause is that `__pycache__` counts as a tool's own cache: no edge makes it, and no try goes without it.

| option | cost (reasoned, not measured) |
| --- | --- |
| Count it as a side file. | Bytecode holds its module's time, so it differs in every clean build, and several edges write it. |
| Hide all of it from tries. | An edge that packs an earlier edge's bytecode would have a wrong output swapped in. |
| List the edge, if the module has changed and Python may not notice. | Done at first. An audit objected that this is a reason for doubt. |
| **Hide just that bytecode from an edge that reads it.** | Chosen. One more try. |

The try's output is swapped in. An edge that does not then look for the file packs what it finds, and is refused. Bytecode among the sources is a source, since a fresh build directory finds it too.
The test is `rules/old_bytecode_in_the_build_directory` in `test/ninja`.
