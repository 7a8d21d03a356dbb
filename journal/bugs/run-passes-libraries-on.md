# `quarry run` gave programs each other's libraries

**Found by.** A tester who had read only the manual.

**How it showed.** A project built its own `libz.so.1`. A helper or plugin that needed it got the system's, if the program that was run did not need it too. And a system program that was started from there got the project's.

**Cause.** CMake writes absolute run paths, which begin with `/build`. `LD_LIBRARY_PATH` stood in for those of the first program alone. That variable is one list for a whole tree of processes, where run paths are one list for each file.

**The first fix** made the list cover every binary of the copy, and refused if one list could not serve them all. A program from outside the project still inherited it. An audit of the known bugs pointed out that no cure for that had been built.

**Fix.** No variable is set. Each copied binary whose run path leads below `/build` gets one that starts at `$ORIGIN`, and one among the sources also gets the user's directory. The refusal is gone too.

| option | why not |
| --- | --- |
| Overwrite the text in place. | A relative path is often longer, and a linker may share the end of that string with a symbol's name. |
| Mount the copy at `/build`. | A user namespace hides the user's groups and `sudo` from the program. |
| Build with `$ORIGIN` if the system has a library of that name. | That guesses which libraries other programs load, and misses nested builds. |
| `LD_AUDIT` | It needs a shared library of ours, and is inherited too. |
| **Add a segment with a longer table of strings.** | Chosen. It was tried with the linkers of GNU, gold and LLVM, with 32 bits, at a fixed address, stripped, and under AddressSanitizer, Valgrind and gdb. |

**Tests.** `TestRunLeavesOtherProgramsTheirLibraries` has lost its mark, and `TestRunSetsNoVariableForItsLibraries` is new. Two cases of `TestRunGivesAHelperProgramItsOwnLibraries` wanted the refusal, and now want the right library.

**Cost.** Such a file differs from the one that was built, as one does after CMake has installed it. Its code and data are the same, but it is longer, unless [the build has appended data](run-and-appended-data.md). A copy of 0.10 is written once more.
