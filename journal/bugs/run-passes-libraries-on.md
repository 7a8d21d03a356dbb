# `quarry run` gave programs each other's libraries

**Found by.** A tester who had read only the manual.

**How it showed.** A project built its own `libz.so.1`. A helper or plugin that needed it got the system's, if the program that was run did not need it too. And a system program that was started from there got the project's.

**Cause.** CMake writes absolute run paths, which begin with `/build`. `LD_LIBRARY_PATH` stood in for those of the first program alone. That variable is one list for a whole tree of processes, where run paths are one list for each file.

**Fix.** The list covers every binary of the copy, and leaves out what `$ORIGIN` finds by itself, so Meson's programs get no variable. If the one list would give any of those binaries another library than its run path does, the command refuses, and names the option that makes CMake use `$ORIGIN`.

**What is left, and why.** A program from outside the project still inherits the variable. `TestRunLeavesOtherProgramsTheirLibraries` is marked for that. Three cures were weighed, and none was built:

- Rewriting the run paths of the copies changes the bytes that were tested. A relative path is often longer than the absolute one, and a linker may share the end of that string with a symbol's name.
- Mounting the copy at `/build` needs a user namespace, which hides the user's groups and `sudo` from the program.
- Having `init` always pass that option gives other bytes than the project's own build.
