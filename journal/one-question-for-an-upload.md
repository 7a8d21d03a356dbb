# One question for an upload's marks

**Outcome.** Built, and reverted. It made three round trips of four to six, but [cost a slow link 13 s for an unchanged tree](bugs/unchanged-tree-on-a-slow-link.md). The depth-first scan stays, and was not measured without the question. The rest of the client's time is at its floor, or nearly.

**The problem.** In [the Day on 1,000 builders](where-the-time-goes.md), an upload took 0.19 s at the median and 1.07 s at p99. Earlier runs had shown 0.08 s.

**A wrong guess: that the last fixes had made the client dearer.** With 46,000 files and a new home, 0.10 and this release took 1,077 and 1,087 ms of CPU, and sealed in 225 and 232 ms. Those are medians of seven runs in turn, and within the noise.

The upload followed the cache nodes' load, second by second. These are spells of 3 s, with the median node and the median upload:

| the nodes' processors are busy | each sends, Gbit/s | an upload, s |
| --- | --- | --- |
| 46 to 52% | 0.7 to 1.3 | 0.10 to 0.15 |
| 69 to 71% | 1.5 to 2.8 | 0.27 to 0.52 |
| 76 to 81% | 2.2 to 3.0 | 0.48 to 0.88 |

A question about hundreds of blobs needs nearly every node's answer. So a round trip took as long as the busiest nodes did, which by division is 40 to 150 ms. Only their number is the client's to change.

## Options

| option | round trips after the scan | verdict |
| --- | --- | --- |
| As it was: the marks level by level, then the files of changed directories, then the write | 4 to 6 | |
| Upload finished directories during the scan | 2 to 5 | No. Nothing may leave before git has judged every directory, and before the recipe is known to be sound. |
| Only ask during the scan | 2 or 3 | No. It takes two only if none of the commit's six changed directories is hashed late. On a busy cache, the handshakes also take most of the scan. |
| **Ask for the marks of all directories at once** | 3 | Chosen, and then reverted. |
| Also write, unasked, the files that were changed last | 2, or 3 on a new clone | No. It would look better under `load`, which uses its clones again, than in a CI job. |
| Also write, unasked, all files of the changed directories | 2 | Not built. That is about 1 MB, which a slow link would pay for. It is the next thing to try. |

**Cost.** The question had 250 KB for 2,570 directories, where the old ones have about 50. So it was put only if some node has had a round trip under 10 ms, and for at most 8,192 directories. A link that is both near and slow paid for those bytes, which we wrongly took for bearable.
A bucket would take a request for each, so its gateways refused the question.

## A look that was not beside the scan

[A keyed build](keyed-builds.md) asks about each directory's files once that is hashed. But the scan went level by level, and each of the fake monorepo's libraries has a small directory below it. So with 89% of the files read, no library was finished, and all twelve questions went at the end.
The scan now goes depth first.

## Figures

One to three edits in 46,000 files, with 12 cache nodes behind a proxy that delays every connection. The client had 4 cores. These are medians of 11 commands in turn, in ms of upload:

| round trip | key | before | one question | and depth first |
| --- | --- | --- | --- | --- |
| 30 ms | no | 165 | 136 | 132 |
| | yes | 172 | 138 | 127 |
| 2 ms | no | 32 | 36 | 29 |
| | yes | 36 | 36 | 32 |

So a calm cache gains nothing that shows, and a slow one a round trip. Day's commits change more directories than these, and should save two. That was not measured.

## The rest of the client

Timers in a scratch build, on 8 cores with no delay, in ms. They are medians of seven builds without a key.

| part | ms | floor |
| --- | --- | --- |
| from `exec` until the recipe is read | 13 | 2 |
| git's index | 6 | |
| the scan | 131 | 112: its CPU time on 8 cores |
| the upload, and the look for the user's own keys | 20 | |
| closing the connections, and the exit | 11 | |

In the scan, SHA-256 is 30% of the CPU and the kernel half. No other function has 3%. The 27 handshakes run beside it.

**A wrong guess: that a result waits for the last events.** They travel while the end is confirmed. With a round trip of 20 ms, five builds of one step waited 391 to 397 ms, and five with `--events` 392 to 403. So nothing was changed there. An owner that stalls can still hold a result up for a second.
