# A project that compares its headers was refused after ninja

**How it showed.** A CMake project has a target that configures `version.h` among the sources, and a Python script that writes `gen.h` there if that differs. In random turns with ninja, about one checkout in three was refused.

**Causes.**

- An edge claims a header that ninja left by opening it. Another edge, which ninja had run at the same time, took the claim away by listing the directory, as Python does for every import.
- If the header had to change, the script seemed to have altered a source. It was then held, and any new name in that directory failed the build.

**Fix.** A listing takes no claim from an edge that still runs. A header that an edge has read and written anew is its own if a run without it gives the same bytes: see [the probe](edge-builds-on-its-own-file.md).

**Test.** `test/ninja/testdata/rules/compared_header_after_ninja.txtar`. **Cost.** That of the probe.
