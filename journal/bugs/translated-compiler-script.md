# A script with a compiler's name lost its removals and modes

**How it showed.** Under `quarry ninja --recipe`, a wrapper called `my-gcc` compiled, and then set a mode and removed a file. Later edges saw neither.

**Found by.** A tester of the clients.

**Cause.** A compile, a link or an archive hands on only bytes, and the translation told those by the program's name.

**Fix.** A program that begins with `#!` is treated like any other command. So is a compiled one that lacks a text which GCC, Clang, ccache or one of their archivers has, such as `COLLECT_GCC_OPTIONS`.

**Tests.** `TestTranslationHandsOnMoreThanBytes/compiler_that_is_a_script` and `compiler_that_is_a_compiled_wrapper`.

**Cost.** With such a wrapper, each compile looks at the whole build directory, and runs again when a file there changes. Not measured. One that appends to a single log now fails the build, since two edges change that file. The translation reads each compiler and archiver once.
