# Nodes and clients of the last release keep its bugs

**How it shows.** A client of 0.10 uploads files that git ignores from a sparse checkout, also to an upgraded cluster. Until the upgrade has ended, a leader, builder, cache node or gateway of 0.10 has each bug that the changelog lists as fixed since.

**Why it has no fix.** A released program cannot be changed, and promise 6 says that it must go on working. The cluster cannot see what a client's checkout ignores.

**What holds.** The entries that builders of 0.10 have recorded are void once the cluster has protocol 11. The flaws of 0.9 are gone, since none of its nodes or clients can speak to a node of this release. Its clients uploaded every ignored file.

**Test.** `TestAnUpgradedClusterMendsTheBugsOfTheLastReleasesClient` is marked as a limit. A refusal of the upload would pass it.
