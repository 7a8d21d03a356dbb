# Followers behind 32 kbit/s cost the leader

This is open.

**How it shows.** Both followers receive 32 kbit/s, and no link is cut. A build whose results such a link carries in 25 s has not ended after 150 s, and there is no leader. Nothing is lost.

**Cause.** The ledger's heartbeats and standings alone bring an idle follower about 6,600 bytes a second, and the link carries 4,000. The probes of the cache nodes and the evaluators' streams come on top.
The queue then outlasts the 5 s after which a connection is dropped, and the new handshakes fill the link again.

**Tried**, with real packets, once each:

| change | result |
| --- | --- |
| The replica ticks an eighth as often while the round trip to a majority is over 200 ms. | The leader lasted over 100 s, and then stepped down. The build did not end. |
| That, and `rpc`'s silence limit at 30 s. | The build ended, and the whole scenario took 77 s. |

Neither is in the product. The second makes every node six times slower to notice a cut, and the first stretches the 50 s that promise 4 rests on.
A fix needs a silence limit that follows each connection's round trip, and slower heartbeats without a slower clock for rejoining.

**Test.** `TestIdleTrafficLeavesRoomOnALinkOf32KilobitsASecond` counts the idle bytes, which is the first half of the cause.
