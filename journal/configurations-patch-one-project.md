# Open: a second configuration fails on a patched `ExternalProject`

**How it shows.** With Ninja Multi-Config, a program links the byproduct of an `ExternalProject` that has a `PATCH_COMMAND`. Debug builds. Release then fails, and calls the patched file a leftover. Real ninja builds both.

**Found by.** A review of [the fix for shared files](configurations-share-a-file.md). The bug is older than that fix.

**Cause.** Not traced in the code. By `--explain`, Release builds fully, and the patched file is then put in doubt. The edge that unpacks it is held back, since it would change that file, and the patch runs again on its own result.

**Left to try.** Following the file through both configurations' records. No fix was attempted. A build directory for each configuration shares no such file.

**Test.** `cmake/configurations_patch_one_project` is marked as a known bug.
