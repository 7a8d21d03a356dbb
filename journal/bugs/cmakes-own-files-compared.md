# CMake's notes for Qt and its probes failed builds

**Found by** a tester of `quarry ninja`. A fresh project with `AUTOMOC`, `FortranCInterface` or `check_ipo_supported` was listed, and `stale` after an unrelated edit.

**Cause.** Files below `CMakeFiles` had come to be compared. `AutogenInfo.json` lists the modules that CMake has read, which are more in a first run. The objects of a probe's project differ in every run.

**Fix.** That list is left out of the comparison, as it is for the manifest. So are the probes' directories.

**Tests.** `cmake/settings_for_qt` and `cmake/files_of_a_probes_project`.
