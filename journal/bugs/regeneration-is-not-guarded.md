# A regeneration that ninja would skip overwrote an edit

**How it showed.** Quarry also runs the generator when one of its sources is replaced by an older file, and to learn whether it makes a suspected leftover. If the generator wrote a file that the user had edited, the edit was lost.

**Found by.** A review of the fix for [destroyed files](ninja-destroys-files.md).

**Cause.** The generator was not observed, so nothing stopped or undid it.

**Fix.** Such a run is observed, and each file is copied before it changes (`regenerate.go`). One that differs afterwards is put back if it lies outside the build directory, git keeps it, or it has changed since the generator last ran.
If the generator's sources had changed, the build then fails and names the file, until the user removes it or runs the generator. The old bytes of any other file go to `.quarry/displaced`, but for CMake's and Meson's own records and what edges made.
A generator that cannot be observed is not run, and the build asks the user to run it.

**Tests.** `regeneration_that_ninja_would_skip`, `trial_of_a_leftover_spares_an_edit` and `killed_during_a_regeneration`, in `test/ninja/testdata/rules`.

**Cost.** Such a build of an empty CMake project took 97 ms, against 60 ms (mean of 20, on 4 shared cores). A project that configures a file among its sources is refused when an older template replaces that file's.

**Rejected.** Stopping the generator short of the file, as is done for edges. Most of what it writes comes back equal, and half a configuration is of no use.

**What is left.** An edit in the build directory before Quarry has first seen that manifest looks like the generator's work. It is displaced, not lost.
