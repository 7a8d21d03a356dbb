# A long answer on a slow link is given up, or begun again

Open. No timeout may end a transfer that moves. [That was mended](slow-transfers.md) for the cache, but not for the leader's answers. It costs time, or ends in exit code 69. No wrong answer was seen.

**Found by.** Testers of slow links.

| how it showed | cause |
| --- | --- |
| `builds` with a list of 2.4 MB at 200 kbit/s exited with 69 while bytes moved. | 1, 2 and 3 |
| `wait` for 30,000 outputs (about 3.5 MB) at 300 kbit/s did not end in 250 s. At 1 Mbit/s it takes 29 s. | 2 and 3 |
| `cat` and `get` received 2 to 2.7 times the bytes, and a `get` of 6 MB at 500 kbit/s did not end in 250 s. | 4 |
| `steps` with a list of 740 kB, through a buffering proxy at 10 kB/s, did not end in 150 s. | probably 2; not traced |

Causes 2 to 4 were traced with a client that printed each change of way, broken connection and cache request. Its link was `tc tbf` with a burst of 256 kB, which queues for 7 s at 300 kbit/s.

## Causes, and the fixes to try

1. **`unlessStalled` in `client/client.go` gives each message 60 s to arrive whole.** gRPC shows nothing of a message before its last byte. A batch of a listing has up to 1 MiB, and other answers can be larger. `TestNoTimeoutEndsAnAnswerThatMoves` shows it, on a simulated clock.
   To try: a call's headers come just ahead of its first message, so stop the watchdog when they arrive. For a listing's later messages, make batches small. The connection's bytes will not do, since a stalled leader still sends its standing twice a second.
2. **A change of way cancels every call, though the leader is the same.** The leader's standings queue behind the answer. After 1.2 s without one, `failover` opens a detour, over the same full link. `crown` ends the reign when that answers, and again when the direct way does. Each time, the answer begins again: at least six times in 50 s for that `wait`. `TestDetourEndsNoCallThatMoves` shows it.
   To try: when only the way changes, let a call that is receiving go on, and keep its detour open. Counting any byte as a standing is simpler, but would keep callers on a slow link to the leader that a detour avoids today.
3. **A connection is dropped behind a queue of over 5 s.** That `wait` lost its direct connection once, with "connection timed out". Probably the limit in `rpc/patience.go` had stayed at 5 s, since an end that only receives seldom measures the round trip. No test shows it.
   To try: take the receiver's estimate, `tcpi_rcv_rtt`, into `silenceFor`.
4. **Reads are hedged over the link that is itself the bottleneck.** No timeout ends them. `flight.overdue` sees a read move only once its answer is whole, and compares it with the quick answers from before the link filled. So other nodes are asked too, and all answers share the link. A `cat` of 4 MiB made six requests for its two chunks within 0.2 s, and a `get` of 2,000 files asked for 3,972. No test shows it.
   To try: ask no stand-in while the node's connection receives and its pulse shows no lull, unless another node has lately delivered as much faster. A read must still leave one node whose own link is slow.

## An attempt, not landed

Four `builds` at 200 kbit/s and four `wait` at 300, half of each with a burst of 16 kB, had 220 s. Each row is one run, so it shows little.

| client | succeeded |
| --- | --- |
| unchanged | 2 of 8, and no `builds` |
| The watchdog stops at the headers, and a call that is back from a detour stays on the direct way while that receives. | 4 of 8 |
| the same, with `tcpi_rcv_rtt` | 5 of 8 |

Direct connections still broke in each call that did not end, so cause 3 must be understood first.

**Wrong guess.** That the 60 s explained all four. `wait` has no such watchdog, and `cat` and `get` read from the cache.
