# A cache node passed over the probe that recorded it

**Found by** CI.

**How it showed.** `TestRetainNeedsNoThirdNode` waited a minute for a node that said it had just started.

**Cause, as read.** The node began to serve while another goroutine made its first plan for repair, and a node with no plan takes no note that it is recorded. A scheduler probes again, so a real node lost only that time. The test probes once.

**Fix.** The node plans before it serves, and the special case is gone. It costs nothing.

**Test.** That test, which shows it only by chance. We did not see it fail again.
