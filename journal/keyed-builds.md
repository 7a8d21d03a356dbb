# The look for a keyed build's sources

**The problem.** A build with `--key` or `--detach` cannot be submitted again, so its client [looks for each of its blobs](bugs/marks-over-lost-sources.md) first. That came after the upload, and took 80 ms for 46,000 files. Half of Day's builds have a key.

## Options

| option | outcome |
| --- | --- |
| Look while configure runs | Not built. The build would be accepted before its sources are known to be there, against promise 5. |
| Look beside the upload | Not built. The upload takes 8 ms, so that hides a tenth. |
| Ask the same question while the scan runs | Dropped on paper. That question proves a miss: it asks three owners at once, then every other node, and all of them twice. New files are misses before their upload, so a first upload would have made two million look-ups on 24 nodes. |
| **Glance while the scan runs, and prove only what is left** | Chosen. |

The scanner hands over each directory as it is hashed. For every 4,096 members, the client asks one owner of each, once. What no directory covers, such as the recipe and the files that it lists, is asked about beside the upload.
Afterwards it drops those that the upload has found or written. As a rule none is left, and no round trip is added. Any that is left gets the old question.

A blob that is lost between the glance and the acceptance now goes unseen for the length of a scan and an upload. One that was lost just after the look always did.

## Figures

46,000 files of 300 MB with one edit, an empty home and three cache nodes, on 4 busy cores. Medians of 15 runs in turn, in ms:

| | wall | the client's CPU | sealing | upload |
| --- | --- | --- | --- | --- |
| no key | 241 | 725 | 202 | 8 |
| a key, before | 325 | 834 | 198 | 89 |
| a key, now | 248 | 744 | 209 | 8 |

With one cache node paused, the upload of a keyed build went from 118 to 32 ms, as much as without a key.

At first about one such build in 800 crashed on a busy machine. A goroutine that started late read a field which the submission had cleared.

Two smaller changes are not in those figures:

- To order 24 nodes for one blob took 3.0 µs, or 140 ms for a checkout, since the sort worked out both scores for each comparison. Counting the higher scores takes 1.2 µs. Every reader and writer of the cache gains that.
- A build with `--events` had no [head start](one-edit.md), for a reason that no longer held. It now begins to hash about 10 ms sooner.

## With 24 cache nodes

Those figures had three nodes. With 24 in three zones, a keyed build's client still took about 150 ms more CPU than another, and its upload waited for the glance. That is in no round trip: a seventh of the client's profile was the bookkeeping of rounds.

| change | its part of the profile before |
| --- | --- |
| A round remembers which blobs are held. It had counted all replies about all 4,096 again after each node's answer. | 8% |
| A round orders only a blob's three owners, and the other nodes when it comes to them. That takes 0.29 µs in place of 1.3. | 6% |

These are medians of 11 commands in turn, with three edits, on four busy cores that also ran the nodes:

| | user CPU, ms | upload, ms |
| --- | --- | --- |
| no key, before; after | 441; 439 | 29; 26 |
| a key, before; after | 597; 493 | 74; 31 |

What is left is the scan: SHA-256 is 31% of the old profile and system calls 30%. Hashing several files in the lanes of one vector might halve the first, but no well-kept library does that without a server goroutine, and we write no assembly for digests.
