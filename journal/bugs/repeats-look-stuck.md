# A step that its builder repeated looked stuck

**How it showed.** A step of 621 s with a timeout of 630 s killed a child of its own, so its builder ran it again. The leader aborted the second run, and the step started over.

**Found by.** A tester of long steps.

**Cause.** The leader allowed a lease one timeout and 10 minutes. A builder may run a step several times under one lease, each time with a whole timeout, and did not say so.

**Fix.** It names the lease again when another run begins, and the leader times from there. That uses the list which only a hello used to fill. That is part of [protocol 6](sixth-protocol.md).
Allowing for the most runs there can be was rejected: a stuck builder would hold a step for 16 timeouts.

**Tests.** `TestEachRunUnderOneLeaseHasItsOwnTimeButAHelloGivesNone` and `TestTheLeaderHearsOfEachFurtherRunUnderALease`. The tester's three steps succeed, scaled down to 10 s with 2 s in place of the 10 minutes.

**Cost.** One short message for each further run. If a stream breaks with that message on its way, the step can still start over.
