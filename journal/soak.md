# An hour's soak

One hour at 5ed89b77, on three cores of a busy machine, with a retention time of 30 s. Schedulers had a `memory_bytes` of 512 MiB, and builders a `cache_bytes` of 128 MiB.
There were 1,176 plain builds, 356 that failed, 240 with a new image, 240 with many outputs, 60 that were cancelled, 353 rounds through the gateway, and 5,436 of questions.

Each list has the highest sample of each ten minutes. Sizes are in MiB. The live heap includes memory that is set aside and never touched: 32 MiB, and 288 MiB for the gateway.

| node | live heap | resident | peak | descriptors | disk |
| --- | --- | --- | --- | --- | --- |
| scheduler-1 | 167, 200, 214, 195, 234, 229 | 509, 568, 572, 597, 585, 612 | 680 | 57, 59, 58, 59, 58, 62 | 200, 204, 208, 211, 227, 234 |
| scheduler-2 | 141, 150, 141, 144, 144, 142 | 362, 417, 399, 389, 390, 402 | 471 | 58, 56, 56, 57, 58, 58 | 200, 204, 208, 211, 215, 220 |
| scheduler-3 | 136, 137, 142, 141, 144, 150 | 360, 372, 374, 367, 383, 396 | 449 | 57, 56, 56, 57, 59, 56 | 200, 204, 208, 211, 215, 220 |
| cache-1 | 54, 60, 68, 78, 81, 89 | 90, 103, 119, 153, 156, 174 | 226 | 53, 54, 54, 53, 55, 50 | 23, 23, 23, 23, 22, 23 |
| cache-2 | 55, 60, 66, 76, 82, 91 | 94, 115, 113, 139, 143, 178 | 230 | 53, 54, 51, 53, 54, 51 | 22, 24, 23, 22, 23, 23 |
| cache-3 | 56, 62, 69, 74, 82, 82 | 92, 105, 124, 135, 147, 142 | 199 | 53, 54, 54, 55, 54, 50 | 23, 23, 23, 22, 23, 23 |
| builder-1 | 267, 294, 306, 313, 293, 298 | 404, 500, 496, 491, 476, 491 | 554 | 78, 84, 107, 75, 78, 127 | 83, 107, 112, 112, 116, 115 |
| builder-2 | 273, 292, 292, 296, 297, 286 | 400, 472, 475, 480, 497, 503 | 555 | 72, 77, 82, 82, 82, 92 | 115, 116, 114, 113, 112, 106 |
| gateway-1 | 297, 303, 308, 315, 321, 324 | 83, 93, 96, 99, 107, 109 | 160 | 19, 19, 19, 19, 19, 19 | 1, 1, 1, 1, 1, 1 |

Schedulers and builders level off, and the leader's peak is within its margin of 912 MiB. A scheduler's disk holds the trace. One builder's descriptors were higher in the last ten minutes, when the machine was overloaded.

Cache nodes level off late. By a profile, what grows is the index's newest entries, which are bounded at 36 MiB.

**The gateway did not level off.** It gains about half a MiB a minute, in its table of stamps. That is bounded at 256 MiB, which this load would reach in about nine hours.
