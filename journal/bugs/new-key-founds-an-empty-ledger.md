# A new key founded an empty ledger on empty directories

**How it showed.** During a change of key, the schedulers were started without their old `--dir`. If the members had never changed, an empty ledger was founded with no alarm, and pinned content went a retention time later.

**Found by.** A tester of the operator's tools.

**Cause.** `cluster init --members` wrote the permit of a new cluster. Only a list's revision told the two apart, and that can be 0 in both.

**Fix.** That permit has a kind of its own, which is taken only if most disks hold a ledger. Its first form took no restored one, which a tester of the fix found.

**Cost.** None. A new key that is made without `--members`, as 0.8's manual said, is a new cluster to every node. Its cache nodes [hold collection back](directory-misses-a-restore.md) for a retention time.

**Tests.** `TestANewKeyFoundsNoEmptyLedger` and `TestANewKeyTakesOverARestoredLedger`.
