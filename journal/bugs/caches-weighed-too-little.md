# Many caches in memory weighed less than they kept

**Found by** a review of the caches in memory.

**How it showed.** Each cache was given entries of its worst shape.

| cache | what it left out |
| --- | --- |
| the hot trace | Links' targets. It also kept a million entries whatever `memory_bytes` was. |
| a scheduler's directories and merges | They went by the encoded size, which for short links is a tenth. |
| earlier runs of generators | Their outputs. |
| the blobs that a build stamps | All of them. |
| a builder's trees | Names and targets, which may be thirty times an entry. |
| a builder's places and verdicts | Up to half. |
| a gateway's hits, operations, invocations and Go results | Kinds of links, details of errors, images, and writers. |

**Cause.** Weights were counts or guesses, and nothing compared them with the heap.

**Fix.** They go by bytes. Package `memotest` fails a cache that keeps over half as much again as it weighs, and each package with a cache has a `weight_test.go`. `TestTheHotSetKeepsToItsMemory` and `TestTheBlobsOfAHitCountWhileTheyAreStamped` show the rest.

**Cost.** Below a `memory_bytes` of about 3 GiB, fewer entries are hot. A gateway keeps 1.3 million of Go's results, where it kept 2.
