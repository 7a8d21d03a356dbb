# A generator that clones a local path cannot be tried

**Open.** Found by a tester of CMake projects, with `FetchContent`. The manifest is listed, and `--strict` fails. A `file://` URL passes.

**Cause.** Git makes hard links to the objects, and checks their inodes. In [a view](../ninja-view.md), such a link copies the file. No fix was tried.

**Test.** `cmake/fetched_from_a_local_path`, marked.
