# A long answer on a slow link was given up, or begun again

No timeout may end a transfer that moves. [That was mended](slow-transfers.md) for the cache, but not for the leader's answers. It cost time, or ended in exit code 69. No wrong answer was seen.

**How it showed.** `builds` with a list of 2.4 MB at 200 kbit/s exited with 69 while bytes moved. `wait` for 30,000 outputs (3.5 MB) at 300 kbit/s did not end in 250 s, nor did `steps` through a buffering proxy. `cat` and `get` received up to 2.7 times the bytes.

**Found by.** Testers of slow links.

## Causes and fixes

1. **Each message had 60 s to arrive whole.** gRPC shows nothing of a message before its last byte.
   Now `failover` reads the kernel's count of bytes while a call waits. More than 512 between two standings are an answer, and the 60 s run from the last of them. A stalled leader's standings do not count.
2. **A change of way cancelled every call, though the leader was the same.** The standings queue behind the answer, so a detour was opened over the same full link, again and again.
   Now a call keeps its way, and a detour stays open, while an answer arrives. It may pause for the 1.2 s that a standing may, and longer only by the round trips and pauses that the link has shown.
   A call still leaves, once, for a detour whose round trip is under an eighth of its own. Then only the link to the leader is slow, and that may add no more than 5 s to a build. It also leaves [a link that drops packets](slow-way-kept.md).
3. **Full links dropped connections that moved**, in five ways. Each was traced by printing `TCP_INFO` at both ends.

   | cause | fix |
   | --- | --- |
   | The leader's ping waits behind the answer, and a caller that only receives says nothing else. | The caller opens an empty call twice a second while an answer arrives. Bytes that the peer takes from a backlog count too. |
   | Such a caller does not know the round trip, since the first acknowledgement is in the queue. | The time for which it is awaited, while bytes arrive in bulk, counts as a round trip. |
   | `TCP_USER_TIMEOUT` runs from the first of a series of losses, or from when a relay's window shut. | The part of that time in which the peer gave signs of life is added. |
   | TLS shows only whole records, of 16 kB, and a tunnel only whole segments. | The kernel's last arrival counts. |
   | The limit fell back to 5 s when the queue drained, while the sender still waited up to 17 s to send again. | A limit that was reached while receiving in bulk holds for a minute. |

4. **Reads were hedged over the link that was itself the bottleneck.** Stand-ins are asked as soon as before, since the node may be dead. After 1.5 s each node's rate is known. If none is 1.5 times as quick as the first, and that is still sending, the stand-ins are called off.

## Measured

Clients behind `tc tbf`, half with a burst of 16 kB and half with 256 kB, which queues for 7 s at 300 kbit/s. The machine was busy. [A later change](slow-way-kept.md) gave back part of the gain.

| command | before | after |
| --- | --- | --- |
| `builds` at 200 kbit/s and `wait` at 300 | 1 of 8 ended in 150 s | 14 of 14, in 96 to 107 s, each sent once |
| `wait` at 500 kbit/s, through a relay | no end in 84 s | 62 s |
| `wait` at 4 Mbit/s, cut from the leader half way | no end in 84 s | 15 s |
| `cat` of 4 MiB at 8 Mbit/s | 10 to 11 MB received | 5.4 MB |
| `get` of 6 MB at 2 Mbit/s | 11 to 13 MB | 7.7 to 8 MB |
| `cat` at 4 Mbit/s, cut from a node half way | 12 to 18 s | 10 to 12 s |
| `wait` or `cat` with one node at 250 kbit/s | under 5 s | under 5 s |

**Tests.** `TestNoTimeoutEndsAnAnswerThatMoves`, `TestNoTimeoutEndsALaterBatchThatMoves`, `TestDetourEndsNoCallThatMoves`, `TestALongAnswerThroughABufferingProxyIsSentOnce` and `TestAReadIsNotRepeatedAtNodesThatAreNoQuicker`.
`TestStalledLeaderIsGivenUp` and `TestAnAnswerThatStopsComesByTheDetour` hold the other side. Loopback loses no packets, so the meters of cause 3 are tested on made-up readings, in `rpc/headway_internal_test.go`.

**Cost.** A cut in the middle of a slow answer takes up to 30 s to notice, and so does one in the minute after. While another call's answer arrives on the same connection, a stalled call waits too.
A waiting client makes ten or twenty more system calls a second. Reads on a narrow link still waste the first 2 s of their stand-ins, and again each minute.

**Limit.** Only calls that have a limit on their wait keep their way. A builder's connection to the leader has none, and still changes its way at once, even while a message arrives.
`TestDetourEndsNoCallThatMoves` used to make such a call, with empty batches. It now has a client's limit of a minute and batches of 1 kB, so no test shows the builder's case.

**What failed.** Stopping the watchdog at a call's headers: they can wait over 60 s behind an earlier attempt's bytes, and later batches have none. Letting only a call that was back from a detour stay: 4 of 8.
A fixed 3 s of silence for a node that keeps up: stand-ins were asked and called off every second.

**Wrong guesses.** That the 60 s explained all four. That `tcpi_rcv_rtt` would mend the dropped connections: most were dropped by the sender.
