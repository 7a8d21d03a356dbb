# Old bytecode in a build directory

**Open.** An edge can get stale code from a `__pycache__` in the build directory, and `quarry ninja` lists nothing.

Python trusts cached bytecode while its module keeps its size and its time in seconds. A generated module with a fixed
time can change and keep both. Ninja then uses the old code too, but a fresh build directory would not.
It was found with scripts that keep state in directories of various names, each compared with a fresh build directory.

The cause is that `__pycache__` counts as a tool's own cache everywhere: no edge makes it, and no try goes without it.

| option | cost |
| --- | --- |
| Count it as a side file in the build directory, as `.cache` is. | Bytecode holds its module's time, so it differs in every clean build, and several edges write it. Edges that import a generated module would often be unverified. This was reasoned, not measured. |
| Leave it. | Wrong only if a module changes and keeps both size and time. |

It was left. `PYTHONDONTWRITEBYTECODE=1` avoids it. The test is `rules/old_bytecode_in_the_build_directory` in `test/ninja`.
