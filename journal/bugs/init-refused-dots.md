# `init` refused options that only had two dots

**Found by.** A tester of the fix for [relative paths](init-relative-path.md).

**How it showed.** `-DPROMPT=Please wait ...`, `-DDATA_FROM_BINDIR=..` and `-DCMAKE_INSTALL_PREFIX=../install` ended with "lies outside the project".

**Cause.** The pattern found `..` inside a longer word. We took a word for an input if such a file existed, but a parent always exists, and a place for results may.

**Fix.** The whole word is judged. One that only names a parent is refused only in an option of the type `PATH`. CMake's options for installing and for output directories are not looked at.

**Test.** `TestInitTakesDotsThatAreNoInput`.

**Cost.** A `-DROOT=..` with no type that does mean the directory above is accepted, as by 0.10, and a step finds none of the user's files there. A project's own option for results is still refused if it names something that exists beside the project.
