# A push to a repository on disk failed builds that had cloned it

**How it showed.** An `ExternalProject` was pinned to a tag of a bare repository on the same machine. After any push there, the build failed and named a file of that repository.

**Found by.** A review of [the fix to the looks of held edges](held-edge-looks.md), which caused it.

**Cause.** Listings beyond the checkout had come to count, and only a directory named `.git` was known to be git's.

**Fix.** Beyond the checkout, nothing under a name that ends in `.git` counts for such an edge, nor in a directory that has `HEAD`, `objects` and `refs`.

**Tests.** `rules/clone_of_a_bare_repository` and its `_by_any_name` twin.

**Cost.** An edge that only clones from there misses a push, as it does one to a server.
