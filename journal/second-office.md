# A second office

**Problem.** A user and two builders share a link of 50 Mbit/s. One input of 40 MB cost 120 MB up and as much down.

## A cache for the site

| option | |
| --- | --- |
| Cache nodes in the office, as a zone | They would own blobs, so everyone's writes would wait for the link. |
| Builders serve each other | Builders accept no connections, and come and go. |
| A new role | Its own commands, tokens, status and upgrade, for one call. |
| **A gateway serves `Read`** | It is no member, holds nothing that matters, and has a client of the cache. Its certificate now allows it to serve under its own name. |

It keeps packed chunks in memory, and readers of one chunk share a fetch. A disk would hold more, and need a format and eviction of its own.
It has no say: readers verify its bytes, and ask the cache nodes for whatever it does not give. After a failure they pass over it for a minute. A paused one costs them the 15 s until the connection is dropped.

## Writes that move

[Stand-ins for reads](bugs/slow-answers.md) were already called off if they proved no quicker, but only below 2 MB/s for each node, and never those for writes. Now writes are measured too, by their acknowledged bytes, and the bound is 16 MB/s.
The price is that a write can now also [stay on a slow way](bugs/slow-way-kept.md), for 10 s.

## Figures

All on one host behind `tc tbf`, without added delay, on a busy machine. Two builds each.

| | MB up | MB down | s |
| --- | --- | --- | --- |
| before | 118; 121 | 126; 107 | 43; 40 |
| the site's cache alone | 120; 120 | 50; 72 | 31; 34 |
| calling off alone | 84; 84 | 118; 110 | 37; 35 |
| both | 83; 83 | 51; 41 | 25; 24 |
| least, with two copies | 80 | 40 | 20 |

## A tree in one call

Writing a directory with `-o` took a round trip for each level. A reader that is 40 ms or more away now has one node walk the tree, for up to 4 MiB and a second. That node has no say either: each directory is named by its own bytes, and the rest is fetched as before.
Nearer readers do not ask, since a paused node would cost them 2 s, where a stand-in takes 30 ms.

At 80 ms, made by holding packets in a TUN device, an all-hit `build -o` of a tree of seven levels took 0.65, 0.63 and 0.64 s, in turn with 1.13, 1.14 and 1.11 before.

## Not built

- **One copy up.** A node would have to pass the bytes on and bring back another's receipt.
- **A builder's input in one call.** A warm builder lacks only a few directories of a tree, and all 1,400 would cost it more than its four round trips. A cold one waits far longer for the files.
