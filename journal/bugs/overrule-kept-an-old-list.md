# After an overrule, every build was turned away

**How it showed.** A cache node was replaced while one scheduler was down. The other two lost their disks, and the operator overruled the wait. All nodes were then up and synced, but each `quarry build` exited with 69.

**Found by.** A tester of the operator's tools.

**Cause.** The list in force is the newest that anyone has heard of. But the ledger judges receipts by the list that it has recorded, and the survivor's was an old one, in which the new node did not serve.

**Fix.** A leader whose ledger has an older list than the one in force records that one again. This also mends a cluster that is in that state.

**Test.** `TestAnOverruleGoesOnUnderMembersThatOnlyTheCacheNodesKnow`.

**Cost.** One entry after such an overrule.
