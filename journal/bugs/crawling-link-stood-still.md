# A test's slowest link stood still for seconds

**How it showed.** On a busy machine, `TestNoTimeoutEndsATransferThatMoves/stamping` once failed with "connection timed out".

**Found by.** A run of the whole suite under load.

**Cause.** The test, not the product. Its link is a node that reads slowly, at 32 kB/s for that row. With loopback's packets of 64 kB and a buffer of 128 kB, the window then stays shut for seconds at a time.
A connection on which nothing moves for 5 s is dropped, as it should be for a paused peer. Half as slow again, 7 of 9 runs failed.

**Fix.** That link now has packets of 1,400 bytes and a small buffer, as a real one does. Its rate, the requests and the client's patience are unchanged. Four times as slow, 9 of 9 runs pass.

**Cost.** Each of the three rows restarts its node once. A proxy that takes large pieces so seldom still passes for a paused peer.
