# Go failed under `gocacheprog` without `HOME`

Found by a tester of the clients.

**How it showed.** In a service's environment with `GOCACHE` and no `HOME`, every go command failed.

**Cause.** The copies of shared results went only to the user's cache directory.

**Fix.** Without one, they go below Go's own cache.

**Cost.** None.

**Test.** `TestGoNeedsNoHomeBesideItsOwnCache`.
