# Followers behind 32 kbit/s cost the leader

**How it showed.** Both followers received 32 kbit/s, and no link was cut. A build whose results such a link carries in 25 s had not ended after 150 s, and there was no leader. Nothing was lost.

**Found by.** The search that opened the round.

**Cause.** The ledger's heartbeats and standings alone brought an idle follower about 6,600 bytes a second, and the link carries 4,000. The answers to its probes of the cache nodes, and TCP's own probes of two dozen connections, came on top.
The queue then outlasted the 5 s after which a connection was dropped, and the new handshakes filled the link again.

**Fix.** Each part acts only where the kernel measures a long round trip.

- On a full link, heartbeats and standings gather for up to 0.3 s and go in one compressed packet, as entries did. The replica's clock is unchanged.
- A connection bears a silence of eight of TCP's timeouts, from 5 to 30 s. gRPC's limits are fixed, so they are now 30 s, and a deadline for reads enforces the shorter one. TCP's probes spread out in proportion.
- Beyond a round trip of 0.4 s, a follower probes a cache node every eighth round trip, and at least every 10 s.

**What failed.** Ticking the replica an eighth as often kept the leader for 100 s, but stretched the 50 s that promise 4 rests on. A fixed limit of 30 s made every node six times slower to notice a cut.
Gathering and the moving limit, with no spacing of probes, still lost the leader.

**Tests.** `TestIdleTrafficLeavesRoomOnALinkOf32KilobitsASecond`, `TestTheSilenceToBearFollowsTheRoundTrip` and `TestASilentPeerIsDroppedFiveSecondsAfterAPingIsDue`.
The first counted what the replica sends. It now counts what leaves the transport, for two peers, and allows half the bytes. The spacing of probes has no test but the scenario, which needs real packets.

With those, the scenario took 53 to 62 s in three runs. In four more, the builder lacked inotify watches, and each step took a second: two of those missed the 150 s.
In one of the two the leader stepped down, and led again after 13 s. So such a link can still cost an election.

**Cost.** A cut of a link that was already slow takes up to 30 s to notice. On a full link a message waits up to 0.3 s, not 0.05 s, and a follower's news of the cache nodes can be 10 s old.
Each write sets and clears a timer. That is not measured.
