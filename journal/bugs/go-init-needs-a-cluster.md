# `init` needs a cluster for a Go outside `/usr`

**Found by** reading the code. It is open.

**How it shows.** With no `QUARRY_CONFIG`, `quarry init` exits with 2 and advises `build --local`, which has no recipe yet.

**Cause, as read.** Such a Go is stored in the cluster, and the recipe names it by its digest.

**A fix to try.** Let the recipe name that Go by its path, so that each build sends it.

**Test.** `TestInitNeedsNoClusterForAGoOutsideUsr` is marked.
