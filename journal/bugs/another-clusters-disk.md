# A cache node collected another cluster's disk

**How it showed.** A node was started for 6 s on the directory of a younger cluster's node, and deleted all its blobs. And after a change of key, whose new files name no bucket, a gateway passed for an empty, synced cache.

**Cause.** Nothing in the directory said whose calendar its stamps follow, or that its blobs were elsewhere.

**Fix.** `witness/owner.json` names the cluster's key and addresses, and whether it has a bucket. A node refuses a directory if both key and addresses differ, or if the bucket is left out. A restore sets the file aside. `TestANodeTakesOnlyADirectoryOfItsOwnCluster` shows it.

**Limit.** A directory of an earlier release names no addresses, so a slip looks like a new key. The node takes it, collects nothing for a day, and gives it back if the first cluster returns. Two clusters with the very same addresses are told apart [by their ledgers](same-addresses-other-cluster.md).

**Cost.** One sync at the first start.
