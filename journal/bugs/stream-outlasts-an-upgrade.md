# Builds hung at the first division after an upgrade

**Found by** a tester of the operator's tools, in the upgrade from 0.9 to 0.10.

**How it showed.** Builds that were running at the first `cluster cells` after the upgrade never ended, and `status` showed no problem. With no fault, 2 of 29 upgrades were left in that state.

**Cause.** A leader that heard from a scheduler that it lacked the call `Own` opened a stream of the old kind 20 ms later. If the scheduler was upgraded in between, the new process served it, and the stream outlasted the upgrade. Such a stream cannot carry the order to state wants again. The leader made up for that only below protocol 10.

**Fix.** The old kind of stream went with the other gates for 0.9. The kind of bug is wider, though: whatever two nodes agree at the start of a stream can be of the old protocol. So when the protocol rises, the leader ends its streams to all evaluators, and every cell's epoch, which takes the streams of owners, peers and builders with it. The same fact drops the cells' posts from the ledger, since a leader can die before it has acted on it, and the next would go on with the old epochs. Streams of clients and gateways stay: those may be a release behind at any time, so nothing in them can depend on the cluster's protocol.

**Cost.** One failover of all cells and evaluators in each upgrade, which starts no step again.

**A wrong guess.** The first form dropped the posts at every rise. A new cluster's first fact is a rise too, and its cells can be posted before that. They would have found no post, and ended at once.

**Tests.** `TestNoStreamOutlastsTheProtocolUnderWhichItWasOpened` and `TestNoLeaderGoesOnWithAnEpochOfTheOldProtocol` fail without it. `TestBuildsInFlightOutlastTheRiseOfTheProtocolAndADivision` is the tester's story, from the real 0.10. That release never opens the old stream to its like, so this test guards the new failover, and does not show the old hang.
