# With every builder dead, `quarry ninja` failed

**Found by** a tester of daily work with CMake and Meson. With the whole cluster down it built locally.

**Cause.** `no_builder` is a build's failure, and only errors of the connection counted as a lost cluster.

**Fix.** It counts too, and the cluster is still told how the command ends. Each build waits the minute first.

**Test.** `TestNinjaBuildsHereWhenNoBuilderCan`.
