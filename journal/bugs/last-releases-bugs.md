# Nodes and clients of the last release keep its bugs

**How it shows.** A client of 0.9 uploads files that git ignores, also to an upgraded cluster. Until the upgrade has ended, a leader, builder, cache node or gateway of 0.9 has each bug that the changelog lists as fixed since.

**Why it has no fix.** A released program cannot be changed, and promise 6 says that it must go on working. The cluster cannot see what a client's checkout ignores.

**What holds.** The entries that builders of 0.9 have recorded are void once the cluster has protocol 10. The flaws of 0.8 that lasted through the upgrade to 0.9 (no tallies, overwritten logs, extra attempts, rot judged by length) are gone, since no node of 0.8 can join a node of this release.

**Test.** `TestAnUpgradedClusterMendsTheBugsOfTheLastReleasesClient` is marked as a limit.
