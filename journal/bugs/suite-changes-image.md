# The tests changed the system image, and skipped unseen

**How it showed.** On a new machine, `tools/chaos` reported a violation in the first CI run and never again. One script always skipped in CI, and one test never ran.

**Cause.** gdb writes Python's caches under `/usr`, which changes every builder's image. `.ci/run` forbade that by a variable, but scripts inherit no environment. And a test that lacked a tool skipped, also in CI.

**Fix.** Scripts set the variable themselves. Tests ask for tools through `testkit`, which fails under `CI`, and `.ci/run` installs them all. `TestNinjaAgreesOnBuildDirectories` takes the sample projects by default.

**Test.** `TestOutcomes` in `internal/testkit`, and the script `machine/python_writes_no_caches`.

**Cost.** CI needs `micromamba`, or SeaweedFS on the `PATH`.
