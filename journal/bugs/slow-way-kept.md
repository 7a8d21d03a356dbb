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

**Still open.** A node's rate stands for a minute. If all were slow and the others recover, a read stays with the slow one for that long, and so does [a write](../second-office.md). Deleting the rates would end that, and cost every narrow link half as many bytes again, or more. An answer also stays behind a slow proxy that buffers it and loses nothing, even if only the leader is behind it. That looks like a proxy on the client's own link, where a second try would double the bytes.

**What failed.** Keeping rates for 10 s. Stand-ins were then asked so often that `cat` at 2 Mbit/s took up to 33 s, about as long as without calling them off.

**Tests.** `TestAReadStaysOnlyWithANodeThatIsAboutAsQuickAsItsStandIns` and `TestAnAnswerLeavesOnlyALinkThatADetourMayAvoid`, on made-up readings. Only the runs above show that real losses are noticed. `TestAReadSoonAsksAgainWhetherOtherNodesHaveRecovered` and `TestAnAnswerLeavesAProxyThatOnlyTheLeaderIsBehind` are expected to fail.
