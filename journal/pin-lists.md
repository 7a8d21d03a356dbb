# What a pin keeps is a stored list

A renewal that evaluates the build again depends on that day's memory, cache and program. It [lost content](bugs/pins-lose-what-builds-reported.md), or [stopped collection](bugs/pins-stop-collection.md).

| option | why not |
| --- | --- |
| The list in the ledger. | Megabytes for each pin, on every scheduler and in every backup. |
| A list of roots in the cache. | Each renewal walks, and cannot tell a new loss from what was gone at first. |
| **A list of every blob, in pages, in the cache.** | Chosen. A renewal holds one page, and opens no tree. |

The answers are in the build's listing, which release 0.8 can read. It now also has each step's names, so `logs` evaluates nothing.
A pin names its lists only from protocol 9. Until then each renewal surveys the build, and fails if it lacks the memory.
A list that is partial, or is itself gone, is made again at each renewal.

## Cost

A generated build of 40,000 steps, each with an output and a log. Single runs, with one node of each kind on four busy cores, so they show only the order of size.

| | before the pin | with its list |
| --- | --- | --- |
| the cache node's blobs on disk | 7.8 MB | 16.3 MB |
| `pin` | 1.5 s | 0.12 s, in the same period |
| `steps` | 1.3 s | 0.9 s |
| `logs` of one step | 0.09 s | 0.23 s |

So the listing and the list take 8.5 MB for each copy, or about 210 bytes a step.
