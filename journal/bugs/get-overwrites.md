# `get` replaced a user's directory

**How it showed.** `quarry get DIGEST -o out/../notes` replaced `notes` with the fetched file, when `out` was a link or did not exist. `-o headers/` wrote to `headers/headers`.

**Cause.** The command asked the kernel whether the path existed, and then wrote to the path as `filepath.Dir` cleans it. It wrote through the code of `build -o`, which replaces what it finds.

**Fix.** `filetree.Create` splits the path without cleaning it, and looks for the name in the opened directory just before the rename.
`RENAME_NOREPLACE` would also close the microseconds between those two, but NFS refuses that flag.

**Test.** `TestGetWritesWhereTheKernelWouldAndReplacesNothing`.

**Cost.** None.
