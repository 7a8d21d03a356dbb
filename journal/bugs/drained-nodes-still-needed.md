# Stopping drained cache nodes failed builds

**How it showed.** Two of five cache nodes were drained and stopped. A build whose hit had been collected then failed with `cache_unavailable`, the other nodes showed "catching up", and `status` went back to `draining`. One drained node and one loss did the same.

**Found by.** A tester of operating a cluster.

**Cause.** Nothing recorded that a drain was complete. The node still counted as a possible holder, so its silence kept readers from proving a blob absent, and its peers from catching up. It also stayed a witness.

**Fix.** On the proof that a removal needs, the leader changes the node's state in the list of members to `drained`, and drops it as a witness. It does so even if the command was interrupted. Readers, repair and later drains then leave the node out. After `undrain` it is a newcomer to its peers, and becomes a witness as one does. `TestDrainedCacheNodesCanBeStoppedAtNoCost` shows it. `TestStormsOfDrainedCaches` simulates it, with `undrain` of former witnesses, and 400 seeds found nothing.

**Cost.** A new state in the list, and one more revision for each drain, at which the nodes read each other's logs again. A drained node's copies serve nobody until `undrain`. Not measured.

**Rejected.** Recording a drain by force too: a later `remove` would then drop what may be the only copy, without asking.
