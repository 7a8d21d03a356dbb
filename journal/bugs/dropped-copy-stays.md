# A header that CMake no longer copied stayed in the build

**How it showed.** After `file(COPY debug/settings.h ...)` was deleted, the old copy still shadowed another header, and the build succeeded.

**Found by.** A review of [the fix for namesakes](ninja-fixes-reviewed.md).

**Cause.** The path of a source was no mention of a file with that name, so the copy's count was 0 before and after.

**Fix.** Such a path is a mention if the source equals the file.

**Test.** `rules/copy_of_an_earlier_configuration`.

**Cost.** The two files are hashed; unmeasured. A copy that differs from its source, in bytes or mode, is still overlooked, like any file whose count stays.
