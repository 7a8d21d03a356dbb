# A generator that cloned a local path could not be tried

**Found by** a tester of CMake projects, with `FetchContent`. The manifest was listed, and `--strict` failed.

**Cause.** Git makes hard links to the objects, and checks their inodes. In [a view](../ninja-view.md), such a link copies the file, which gives it another.

**Fix.** A link from one repository's objects to another's fails there with `EXDEV`. Git then copies them, as between two disks. With an explicit `--local` it still fails.

**Test.** `cmake/fetched_from_a_local_path`.
