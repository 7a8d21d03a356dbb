# A second configuration failed on a patched `ExternalProject`

**How it showed.** With Ninja Multi-Config, a program links the byproduct of an `ExternalProject` that has a `PATCH_COMMAND`. Debug built. Release then failed, and called the patched file a leftover. Real ninja builds both.

**Found by.** A review of [the fix for shared files](configurations-share-a-file.md). The bug is older than that fix.

**Cause.** Of another configuration's records, only the write that created a file was used. The patched file no longer matched that, so it passed for edited.

**Fix.** Such a file is the build's if it is as any edge of another configuration left it (`enterForeign`). At first only patches counted, and a third configuration failed on a file that the second had replaced.

**Test.** `cmake/configurations_patch_one_project`. **Cost.** The other configurations' undeclared files are hashed; unmeasured.
