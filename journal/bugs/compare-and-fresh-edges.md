# `quarry compare` calls an edge that was up to date removed

**Found by** an auditor of the manual's caveats. It is open.

**How it shows.** It does so for two builds of `quarry ninja`.

**Cause, as read.** Such a build lists no edge that was up to date.

**A fix to try.** Have the build name those, or refuse to compare such builds.

**Test.** `compare-calls-an-up-to-date-edge-removed.sh`, in `test/known`, is marked.
