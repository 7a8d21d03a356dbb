# `--redo` dropped a dependency that other variables had found

**Found by** a tester of `quarry ninja`. `--redo` exited with 0, and Meson's optional dependency was gone.

| trigger | cause | now |
| --- | --- | --- |
| `meson setup --reconfigure` finds it, with a variable that the build lacks | Any difference from a first run that had once agreed counted as old. | It lists the manifest if nothing that a first run reads has changed, or if no first run has ever found that dependency. |
| An SDK moves, and `PKG_CONFIG_PATH` follows | The first run got the recorded path. | The build fails, names the variable, and advises a new configuration. |

**Tests.** `meson/dependency_found_later` and `meson/dependency_moves_with_its_variable`.
