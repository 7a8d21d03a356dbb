# An hour's soak

One hour at 6818d7d0, on two cores of a busy machine, with a retention time of 30 s. Schedulers had a `memory_bytes` of 512 MiB, and builders a `cache_bytes` of 128 MiB.
There were 1,157 plain builds, 352 that failed, 243 with a new image, 241 with many outputs, 61 that were cancelled, 343 rounds through the gateway, and 5,374 of questions.

Each list has the highest sample of each ten minutes. Sizes are in MiB. The live heap includes memory that is set aside and never touched: 32 MiB, and 288 MiB for the gateway.

| node | live heap | resident | peak | descriptors | goroutines | disk |
| --- | --- | --- | --- | --- | --- | --- |
| scheduler-1 | 177, 177, 208, 220, 185, 203 | 494, 524, 553, 581, 605, 588 | 660 | 58, 56, 56, 57, 56, 55 | 239, 224, 241, 224, 224, 214 | 198, 204, 207, 212, 216, 220 |
| scheduler-2 | 112, 107, 128, 132, 133, 132 | 289, 289, 337, 355, 351, 374 | 429 | 57, 56, 56, 56, 56, 53 | 194, 194, 197, 194, 194, 182 | 199, 203, 208, 212, 215, 220 |
| scheduler-3 | 156, 148, 148, 144, 143, 142 | 407, 375, 370, 394, 378, 396 | 462 | 56, 56, 56, 56, 56, 53 | 194, 194, 198, 194, 194, 194 | 198, 204, 208, 212, 215, 219 |
| cache-1 | 47, 47, 47, 47, 48, 47 | 74, 79, 75, 80, 80, 80 | 139 | 52, 50, 53, 53, 52, 52 | 183, 190, 186, 183, 183, 183 | 23, 23, 22, 22, 23, 22 |
| cache-2 | 47, 47, 47, 48, 47, 48 | 76, 80, 77, 79, 80, 75 | 135 | 52, 50, 53, 52, 52, 52 | 186, 184, 186, 183, 183, 183 | 25, 23, 21, 22, 24, 22 |
| cache-3 | 51, 48, 48, 47, 48, 47 | 77, 77, 77, 80, 77, 79 | 138 | 53, 53, 54, 51, 52, 53 | 186, 184, 186, 183, 183, 183 | 22, 23, 22, 22, 23, 24 |
| builder-1 | 280, 296, 303, 296, 289, 289 | 404, 450, 471, 473, 493, 473 | 548 | 108, 99, 83, 78, 77, 78 | 75, 75, 72, 72, 74, 73 | 85, 112, 113, 112, 113, 111 |
| builder-2 | 257, 279, 299, 300, 301, 290 | 365, 441, 481, 504, 500, 504 | 559 | 91, 78, 103, 78, 78, 78 | 75, 72, 73, 72, 72, 72 | 76, 111, 112, 111, 111, 114 |
| gateway-1 | 292, 292, 292, 293, 292, 293 | 72, 79, 82, 82, 82, 82 | 138 | 19, 19, 19, 19, 17, 19 | 2128, 2128, 2129, 2126, 2126, 2122 | 1, 1, 1, 1, 1, 1 |

Every node's live heap and descriptors level off. The leader's resident size still creeps up within its limit, and its peak is within its margin of 912 MiB. A scheduler's disk holds the trace.

One round through the gateway took three minutes while the machine was overloaded, so its first results had been collected when it asked for them again.

Two earlier soaks showed [a gateway](bugs/gateway-keeps-ended-epochs.md) and [the cache nodes](bugs/cache-keeps-collected-entries.md) growing for the whole hour.
