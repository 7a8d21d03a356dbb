# A swap undid the variables that the user had configured with

**Found by** a tester of CMake and Meson projects, before a release had it. After `SERVER=production cmake -B build`, a build from another shell swapped in a `config.h` made without the variable, with exit 0. It took only a new file beside a glob, an edit under `git describe --dirty`, or, before the first build, a save or any new file in `/tmp`.

**Cause.** The generator was tried in the build's environment, and any change of a file was taken for the cause of any difference.

**Fix.** A file is swapped only if the try had an environment that is known to have made it, or if a CMake project has no command that could ask for a variable. Otherwise the build fails with `stale`.

After a try that makes the user's files, one more gets only the variables that the project names or common tools read. If it makes them too, those are recorded, and later tries get them. So the choice of names is a guess, but a checked one. If they do not suffice, only a build with the very same environment may swap.

Before the first build, three things no longer count as a cause: other entries in a directory that the generator does not list, a new time of a source that the manifest names and the generator only asks about, and a directory's new time, if the project reads variables and does not name the file that is missing there.

**Rejected.** To record the whole environment would put secrets into build directories, which get cached and uploaded. To compare only its hash would refuse each new version in a new terminal.

**Cost.** One more try after each run of the generator, and after each try while the variables do not suffice. A source that changes before the first build mostly takes `--redo`. So does a save in a globbed directory at that time, if the build lacks a variable that matters, since it looks like a removal.

**Tests.** `cmake/configured_with_a_variable`, `cmake/new_entry_of_an_unlisted_directory` and `cmake/configured_with_a_secret`.
