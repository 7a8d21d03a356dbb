# Every build states all its wants

## The problem

Two hundred cold builds of 40,000 steps have 8 million wants. At about 1 KiB each, the third version [avoided most of them](waiting-builds.md#storms): a large build followed
other builds' wants, or held its own back. The leader then did not know that it needed those steps. So it got no fair share for them, a running step was stopped when the builds
that had asked were cancelled, and a failed step ran once more for the followers. Each of those breaks a promise.

## Options

| option | verdict |
| --- | --- |
| A scheduler states an identity once, for all its builds or those of one user | Not built. The leader needs each build's steps for its turn among that user's builds, for `logs` and `why`, and to keep them while the build moves. With 200 users it saves nothing. |
| Builds subscribe to shared groups of wants, such as the inputs of one archive | Not built. Groups match only while none of their steps has ended, and the builds of a storm arrive over 10 s. |
| Bitmaps of waiters for blocks of 64 steps | Not built. It is the smallest, but each build's line must still pass over the 40,000 steps that others' turns have started. |
| **Keep the protocol, and make one want cheap at each stage** | Built, in "Have every build state all its wants, cheaply" (4043dc7). |

What a want costs now:

| where | what it holds |
| --- | --- |
| the graph | 40 bytes in a table that keys by 8 bytes of the identity. A step with one waiter gives up its node. All builds share one task. |
| the shard | 24 bytes in such a table |
| the stream | a number, and the remaining path. A task is sent once, and forgotten at both ends when nobody wants it. |
| the dispatcher | 40 bytes. Claims come in sorted batches, so passing over a spent one is a load, and no heap operation. An answer is shared. |

Following, the window and its narrowing went, with six constants and the state of being heard but not fully stated. One bound is left, for accepted builds whose generators make more
than memory holds: while a shard's wants take over a third of its heap, a build with thousands out waits for answers before it walks on. By arithmetic that is 100 million shared wants, or 9 million distinct ones.

## What went wrong first

A cold storm of 100 on 16 cores, one run each. In the second, steps slept a tenth as long, which changed one build from 52 to 51 s.

| | beyond 1.25 × one build, s | schedulers' CPU, s | largest scheduler, MiB | moves of a shard's builds |
| --- | --- | --- | --- | --- |
| as first built | 9.0 | 173 | 2,510 | 16 |
| with the three changes below | 3.8 | 127 | 1,045 | 0 |

One build alone took 54 to 59 s of the schedulers' CPU.

- **Sound schedulers lost their builds.** A want is now 7 bytes on the wire, so the stream's buffers held seconds of them. The reports behind them were old when the leader read them, and it took that for lag.
  The backlog now waits in the shard while 8,192 wants are on their way.
- **One turn walked all 40,000 steps**, since an ask cost it nothing. Each build then had 40,000 nodes and asks at once. A turn now ends at 2,048.
- **Every build woke every 10 ms.** The pause now grows with the wants on the shard, to 200 ms at 4 million.

I had guessed that the tables' cache misses would be the cost. They are about 2 µs of the 6 that a want takes a follower.

At full size, 200 builds on 32 quiet cores, each step ran once, but the storm took 71 s: 1.25 times one build and 35 s more, with 2,374 MiB in a scheduler. Both miss their targets.
Its 1,564 CPU seconds alone fill 49 s, where 41 are allowed: clients took 289, schedulers 233 and builders 941, against 2, 43 and 637 for one build. And shards were moved again, since 200 clients starved
the followers for over a second. Moving millions of wants to a scheduler that is just as starved only adds work, so the leader's patience now grows by 2 s for each million.
After that, 200 builds of 16,000 steps on 16 cores took 6.8 and 4.8 s beyond 1.25 times one, and no shard moved in the run that I watched. The full size has not been run again.

## The longest steps first

After an edit to a core header, free slots take 30,000 wants as they come, and those came in the order of the walk. So the compile of 30 s started last as often as first.

A step that needs a new identity now waits until the walk is over. Steps are then identified in growing batches, the longest remaining path first, on several processors.
In `BenchmarkCoreHeader`, on a busy machine, the first of 40,000 wants leaves after 102 ms. By its profile the walk takes 60 ms of CPU, and the rest 140.

On a local cluster the first want leaves about 100 ms after configure's result: 30 to fetch the pages, which have all changed, 65 to walk, and 2 to store the first batch's merged headers.
Storing all 1,269 merges first had taken 13 to 56 ms.

My first try put off every step. On a scheduler with an empty memo cache, 20 builds at once then held seven times the memory of one, and gained nothing, since no duration was known.
So a light step whose name has no duration is still identified at once.

Names that shared a place in the table of durations overwrote each other, which could hide the one long compile. The slower now keeps the place.

## Two thousand in flight

`load in-flight` had never finished. Nothing was stuck: a build with 1,200 scattered edits has 7 MB of new pages, so 2,000 put 40 GB on three cache nodes, and take 146 s to submit on 32 cores.
One run, with default settings:

| | |
| --- | --- |
| the slowest of 5 cached builds | 0.24 s |
| the slowest during 100 calls a second of `why` and `logs` | 0.38 s |
| those calls: p50; p99 | 0.04; 1.1 s |
| the largest scheduler; after the calls | 4,361; 6,013 MiB |
| leader killed: a cached build; 65 sampled builds are heard again | 0.96; 3.2 s |
| all schedulers restarted: the same | 3.1; 54 s |

No step started again. The restart was slow because a new page inherited from the last one that was *loaded*. While builds overlap, that one has not been walked yet, so each passed on nothing,
and every build identified all its steps anew. A page is now offered only once a build has been through it. With 300 builds on 16 cores, a restart then took the schedulers 29 CPU seconds in place of 65,
and all wants were back within 2 s in place of 5. The 2,000 have not been run again.

## From three schedulers to six

`load evaluation --pin` holds each scheduler to one core, and the clients to 20 others. All six vote. One run each.

| clients | 3 schedulers, builds a second | 6 | ratio |
| --- | --- | --- | --- |
| 48 | 149 | 218 | 1.46 |
| 28 for each scheduler | 166 | 270 | 1.63 |

The schedulers were 85% busy in the second row. A build cost them 15.4 ms with three and 19.3 ms with six, since each voter shakes hands with every client and writes every fact.
Schedulers that do not vote are spared the handshake, but `quarry up` cannot start those.
