# An upload was called missing beside a silent node and a rolled-back disk

**How it showed.** A blob from `put`, or from a gateway's upload, was on two nodes. One's disk was put back to an earlier image, and the other was silent. A read at a gateway gave NOT_FOUND.

**Found by.** A reader of [the fix for steps' outputs](cache-disk-rolled-back.md). The gateway's developer reproduced it.

**Cause.** The leader checked such an upload's receipts, and recorded nothing. So the first node passed for unharmed.

**Fix.** Before it vouches for receipts, the leader records their tallies, in a fact of no kind. It does so from protocol 9 on.

**Cost.** An entry in the ledger's log before each `put`, upload or stamp of a gateway is confirmed, unless the ledger has those tallies. Calls at the same time share one.

**Test.** `TestAnUploadIsNotMissingBesideASilentNodeAndADiskThatWasRolledBack`.
