# Followers behind 32 kbit/s cost the leader

**How it showed.** Both followers received 32 kbit/s, and no link was cut. A build whose results such a link carries in 25 s had not ended after 150 s, and there was no leader. Nothing was lost.

**Found by.** The search that opened the round.

**Cause.** The ledger's heartbeats and standings alone brought an idle follower about 6,600 bytes a second, and the link carries 4,000. The answers to its probes of the cache nodes, and TCP's own probes of two dozen connections, came on top.
The queue then outlasted the 5 s after which a connection was dropped, and the new handshakes filled the link again.

**Fix.** Each part acts only where the kernel measures a long round trip.

- On a full link, heartbeats and standings gather for up to 0.3 s and go in one compressed packet, as entries did. The replica's clock is unchanged.
- A connection bears a silence of eight of TCP's timeouts, from 5 to 30 s. gRPC's limits are fixed, so they are now 30 s, and a deadline for reads enforces the shorter one. TCP's probes spread out in proportion.
- Beyond a round trip of 0.4 s, a follower probes a cache node every eighth round trip, and at least every 4 s.

**What failed.** Ticking the replica an eighth as often kept the leader for 100 s, but stretched the 50 s that promise 4 rests on. A fixed limit of 30 s made every node six times slower to notice a cut.
Gathering and the moving limit, with no spacing of probes, still lost the leader.

**Tests.** `TestIdleTrafficLeavesRoomOnALinkOf32KilobitsASecond`, `TestTheSilenceToBearFollowsTheRoundTrip` and `TestASilentPeerIsDroppedFiveSecondsAfterAPingIsDue`.
The first counted what the replica sends. For a while it fed the transport made-up messages, and a second reader found that it would miss a replica that sends more.
It now passes three real replicas' messages through the transport, allows half the bytes, and also bounds their number, which packing would hide. It measures 1,300 bytes a second. The spacing of probes has no test but the scenario, which needs real packets.

With those, the scenario took 53 to 62 s in three runs. In four more, the builder lacked inotify watches, and each step took a second: two of those missed the 150 s.
In one of the two the leader stepped down, and led again after 13 s. So such a link can still cost an election.

**Cost.** A cut of a link that was already slow takes up to 30 s to notice. On a full link a message waits up to 0.3 s, not 0.05 s, and a follower's news of the cache nodes can be 5 s old.
Each write sets and clears a timer. That is not measured.

## A leader behind such a link

**How it showed.** Both followers receive 32 kbit/s (`tbf`, burst 4k, latency 2 s), a build of two small steps is accepted, and the fast leader is killed. The build had not ended after 120 s in 3 of 4 runs, and later in 2 of 3, all on a busy machine.
Most terms last 10 to 40 s, with 10 to 18 s between them. In two runs whose links then recovered, all results were there within 5 s.
With the fast leader left alive, 2 of 3 builds ended within 6 s, one of them after two elections. In the third run the submission got no answer in 40 s.

**Found by.** A tester of schedulers.

**Cause, as far as it is known.** The fix spares only followers. In the two runs whose queues were looked at, one link stayed full, with 11 kB waiting, which is 3 s, and had dropped over 600 packets. The other had dropped under 50.
The full one is presumably the leader's, which also takes the traffic of builders and clients, and the answers to probes at their full rate.
In two later runs, counters by sender showed what the full link delivered each second, of 4,000 bytes: 1,400 to 2,400 from the three cache nodes, 550 to 1,250 from the other scheduler, 250 to 1,450 from the one builder,
and up to 400 each from the client and the dead leader's host. The builder opened at most three connections in 10 s. The follower's link carried as much from the cache nodes, with a short queue.
Leaders stepped down with "quorum is not active", which takes 5 s without word from the follower. They also took the builder for lost, and gave its step up.

**What failed.** Spacing the leader's probes too: 2 of 3 builds ended, after 19 and 59 s, which is within the spread without it. In the third run the link stayed full, the leader kept its place for 73 s, and the build failed with `no_builder` though its builder was up.
Nothing in that failure seems to need the change, so it can probably happen without it. It also shows that a leader which only bears a longer silence would not be enough. Neither change was kept.

**A second attempt.** A prototype had four parts, and ran the scenario three at a time on three cores of a busy machine.

- *Probes:* beyond a round trip of 0.4 s, the leader spaces its probes too, and any probe may take four round trips, not 0.8 s.
- *Witnesses:* beyond that round trip, each has one call at a time, and at most one in 1.5 s.
- *Quorum:* a leader bears 20 s without word from a majority, not 5.
- *Builders:* the leader and a builder bear 20 s of each other's silence, not 4 and 3.

| Parts | Succeeded within 120 s | The others |
| --- | --- | --- |
| None | 0 of 2 | No end |
| Probes, witnesses | 6 of 8, in 9 to 38 s | `no_builder` |
| Probes, witnesses, quorum | 1 of 2 | `no_builder` |
| Probes, witnesses, builders | 2 of 3 | `no_builder` |
| Quorum, builders | 0 of 3 | `no_builder` |
| All four | 9 of 9, in 10 to 92 s | |

None was kept. Each smaller set turned some waits into failures. All four worked only with fixed limits, which would make every cluster wait 20 s for a builder or a majority that is cut off.
Spacing the witnesses' calls also brings the leader nearer to taking them for gone, which it does after 10 s in which most were never heard within 2 s.

With both kinds of spacing the leader's link stayed full. In one sample of 15 s it delivered each second 1,200 bytes from the cache nodes, 1,650 from the other scheduler, 850 from the builder, and 320 from the client and the dead host. Over half of the packets had no data.
Without spacing, up to 43 packets in 15 s opened connections between the two schedulers. They may be the kernel's repeats for a few dials that time out after 5 s. That was not checked.

[Keeping connections that move](slow-answers.md) does not mend it either: with that fix, 2 of 2 builds had not ended after 120 s.

**Fix.** Limits that follow each connection's round trip react late, and relax as soon as they have helped, so the link stayed full. A scheduler now judges its link as a whole. It is *narrow* if the round trip to most cache nodes is above 0.4 s, and 0.2 s above its least, that to every other scheduler above 0.2 s, and it moves under 32 KiB a second.
So neither one slow peer, nor a long link, nor a link that is full of work counts. It stays narrow until packets have queued for under 0.1 s for 10 s, and after relapses for up to 40 s. Meanwhile:

- It probes a cache node every 4 s, and waits 8 s for the answer. A witness has one call at a time, and one in 2 s. A dead peer is dialled every 2 s. Its reads have no pulse, and no stand-in for 8 s.
- It gathers its heartbeats for 0.55 s, and evaluates all builds itself, since a follower's reports took about a quarter of the link.
- It bears 20 s of silence from a majority, a builder or a connection, and 8 s from a leader. Candidates take turns of 3 s, since their votes kept crossing.
- Its standing tells builders, which then send a heartbeat every 4 s, gather their news for 0.5 s, leave out the 9,000 bytes that pad a greeting, and bear 20 s too. Callers wait 6 s before a detour.
- It tells of a build's progress every 2 s. If all are narrow, `status` waits 5 s before it asks, since one script that asked every second had taken a third of the link in handshakes. At first the scheduler waited, but a follower's answer could then beat the leader's, and show no leader. It also waits up to 8 s, not 1 s, for a leader that others still follow: `TestStatusWaitsForASlowLeaderThatOthersStillFollow`.
- No leader gives way to it, and it gives way to any scheduler on a sound link.

The logs showed one more cause. A new leader resigned after 3 s, since the last word of its dead predecessor still counted as that of a better rival. The next election took 15 to 40 s. Only peers that it has heard as the leader count now.

A first version had only the probes, witnesses, heartbeats and silences. It ended the build of two steps after 24 to 37 s, in 8 runs. But a recorded check, with three builders, two builds of 23 steps and that script, failed in 5 of 5 runs.
With the rest, those builds ended 36 to 52 s after the leader's death, in 3 runs. About 15 s of that is the backlog from before the link was found narrow. The parts were not measured one by one.

**Cost.** While a scheduler is narrow, and so for up to 40 s after its link has recovered, each step takes about a second longer, `status` takes 5 s, its news of cache nodes is 4 s old, and a builder that is cut off keeps its steps for 24 s.
Builders of 0.8 send as much as ever. Each builder and waiting client still takes 100 to 200 bytes a second, so such a link can carry only about a dozen.

**Tests.** `TestALeaderBehindAFullLinkKeepsItsPlace`, whose leader is now told that its link is narrow. In `TestALeaderThatMeasuresAFullLinkOutlastsAStall`, one finds that out from its round trips. `TestOnlyASchedulersOwnLinkThatLittleFillsIsNarrow`, `TestALinkThatFillsAgainStaysNarrowForLonger`, `TestANarrowLeaderGivesWayOnlyToAWideLink`, `TestVotesDoNotKeepCrossingBehindNarrowLinks`, `TestALeaderDoesNotResignForItsDeadPredecessor` and `TestABuildersSilenceIsExcusedOnlyBehindANarrowLinkAndNotForEver`.
Only the scenario, which needs real packets, shows that the parts suffice.
