# CMake's findings about the compiler were never checked

**Found by** a tester of `quarry ninja`. A toolchain file named another compiler or processor, or the compiler was upgraded. `--strict` passed with the old one's program or flags.

**Cause.** CMake keeps them in `CMakeFiles/VERSION`, which every try was given.

**Fix.** One more try goes without that directory. If its findings differ, and the generator makes other files with them, the build fails with `stale`. `--redo` puts them in. For a compiler at another path the advice is `cmake --fresh`, since the cache does not say which of the old one's tools the user chose.

**Cost.** The compiler is detected once more whenever a first run is tried.

**Tests.** `cmake/old_compiler_and_system`, and against needless refusals `cmake/compiler_with_arguments`.
