# A copy of a cluster deleted its original's objects

**How it showed.** A copy of a cluster's directories was overruled, and run with a short retention time. The original's outputs went from the bucket.

**Found by.** An audit of the journal and the manual's limits, by reading.

**Cause.** A copy has the same key, and so the same folders, but a horizon of its own. [The earlier fix](copy-collects-the-bucket.md) only warned.

**Fix.** Before a node stamps, it writes a *claim*: an object that names the periods from its horizon to two past the present. A collector spares what any claim names, but for those of its own cluster, which it has heard of from their nodes.
It notes those in its directory, and deletes one when its node has restarted or been removed. A directory that is a copy forgets them. A running node puts back a deleted claim, and collection waits 6 s for that, which covers images of whole disks.

**Tests.** `TestACopyOfAClusterCollectsNothingOfItsOriginals`.

**Cost.** For each node, a `HEAD` every 2 s, a question to each peer every second, and about two writes a period. A cluster that was moved whole, and overruled, keeps the folders of that moment until the old claims are deleted.

**Rejected.** A lease: a stopped original still needs its objects. Folders of the copy's own: nodes of 0.8 would not collect them, and the nodes would have to agree that they are a copy.

**Limit.** Nodes of 0.8 neither make nor heed claims. A disk image that runs while its original is stopped [is told by its machine](image-collects-the-bucket.md).
