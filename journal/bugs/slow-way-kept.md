# Partly open: a transfer stayed on a slow way though a quick one was open

It cost time, and gave no wrong answer. Both causes came with [the fix for slow answers](slow-answers.md).

**How it showed.** A reader at 8 Mbit/s took 36 s for 4 MB, not 7, while one cache node sent at 600 kbit/s. `wait` for 15,000 outputs took 52 s, not 2, while only the link from the leader carried 250 kbit/s.

**Found by.** A tester of that fix.

**Causes.** A read's stand-ins were called off unless one was eight times as quick, but they were measured while they shared the reader's link. An answer left for a detour only if its own round trip was long, and a short queue or a policer makes none.

**Fix.** Stand-ins stay if one is 1.5 times as quick, also behind a long queue. An answer also leaves, once, if its link drops packets and its round trip has stayed under 0.5 s.

**Measured** with `tc` on a busy machine, in two to eight runs for a read and one for each link of `wait`.

| case | before | after |
| --- | --- | --- |
| `cat` of 4 MB at 8 Mbit/s, one node at 0.6 to 1 Mbit/s | 6 to 36 s | 5 to 7 s |
| `wait`, the leader's link with a queue of 4 packets or a policer | 52 s | 1 s |
| `cat` at 2 Mbit/s, no slow node | 19 to 20 s | 19 to 27 s |
| `wait`, the client's own link at 1 Mbit/s with a short queue | 13 s | 15 to 18 s |

**Cost.** The last two rows, and 8 to 9 s where the client's own link of 300 kbit/s drops packets. The sixth version took 29 to 44 s for that `cat`.

**Old rates.** A node's rate stood for a minute, so if all were slow and the others recovered, a transfer stayed with the slow one for that long. But the two causes of equal rates can be told apart.
If the stand-ins shared the reader's link, the transfer gets quicker once they are called off. If it does not, they were slow themselves, and asking them again costs it nothing. So a rate now stands beyond 10 s only if the transfer has become 1.5 times as quick.

| `cat`, with `tc` | before | after |
| --- | --- | --- |
| 2 MB, each node at 400 kbit/s until two recover after 8 or 14 s: runs that stayed, and took 44 s | 3 of 10 | 0 of 10 |
| 12 MB over one link of 2 Mbit/s | 62; 72; 118 s | 68; 70; 73 s |

**Still open.** An answer stays behind a slow proxy that buffers it and loses nothing, even if only the leader is behind it. That looks like a proxy on the client's own link, where a second try would double the bytes.

**What failed.** Leaving once whenever the round trip is short, with or without losses. An answer behind such a proxy then took 1.3 s, not 15, but `TestALongAnswerThroughABufferingProxyIsSentOnce` failed.
Keeping rates for 10 s. Stand-ins were then asked so often that `cat` at 2 Mbit/s took up to 33 s, about as long as without calling them off.

**Tests.** `TestAReadStaysOnlyWithANodeThatIsAboutAsQuickAsItsStandIns` and `TestAnAnswerLeavesOnlyALinkThatADetourMayAvoid`, on made-up readings. Only the runs above show that real losses are noticed. `TestAReadSoonAsksAgainWhetherOtherNodesHaveRecovered` covers old rates. `TestAnAnswerLeavesAProxyThatOnlyTheLeaderIsBehind` is expected to fail.
