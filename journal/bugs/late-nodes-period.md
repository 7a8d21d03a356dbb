# A late cache node had no say in the period

**How it showed.** `TestANodeThatHasLostTouchIsPassedOver` failed in 32 of 400 runs on a busy machine.

**Cause.** A client refuses a receipt that is older than what other nodes have named, but it ignored every node that it suspected, and a node that is merely late is a suspect.
So a near node that had lost touch with the cluster outvoted two slower sound ones, and the ledger refused upload after upload.

**Fix.** Each node's last receipt counts for 20 s, however slow the node is. `TestALateNodeHasASayInThePeriod` shows it.

**Cost.** A client that has been idle for 20 s may take one old receipt, and upload again. Not measured.

**What failed.** At first only a suspect's word expired. An answer that arrived out of order then held the period up for ever, once the cluster counted from 0 again.

`TestSettledTreesAreSkipped` was flaky by its own fault: it counted syncs on a node that also repairs. `TestOneEditTakesOneSync` counts them on a lone node, and demands exactly one.
