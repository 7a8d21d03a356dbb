# A builder's first sight of a large tree

## The problem

The first configure step on a builder writes 40,000 files into the cache and links them into a layer. That took 0.6 to 0.7 s
on 32 cores with the store in memory, and about 4 s of CPU, nearly all of it in the kernel. Every build that lands there meanwhile waits.
A profile put half of it in creating the cached files, and showed no single culprit: the search of a directory block for each new name,
the walk through `/proc/self/fd`, and locks on directories and on one block group.

## Options

A program that makes only the system calls, for 20,000 files of 600 bytes, with 8 threads unless it says otherwise. One run each, on ext4
without a journal. Each row adds to the one above, except where it says "instead".

| | time | CPU |
| --- | --- | --- |
| as it was, in two runs | 308 and 278 ms | 2.1 and 2.0 s |
| set the times through the descriptor | 266 ms | 1.9 s |
| 512 directories, not 16 | 211 ms | 1.5 s |
| a block group for each thread | 192 ms | 1.5 s |
| 16 threads | 117 ms | 1.5 s |
| instead, 8 threads that link with `AT_EMPTY_PATH` | 165 ms | 1.3 s |
| instead, 8 threads that link straight into the layer, with no name in the cache | 128 ms | 1.0 s |

## The choice

All down to 16 threads. The directories are made when they are needed, so a builder that runs small steps has few. `AT_EMPTY_PATH` needs root on
older kernels, so the link goes through an open `/proc/self/fd`.

Linking straight into the layer would save a third of the CPU. But eviction, the search for rot and every later link go by a file's name
in the cache, so each file would have to move there when its layer goes. That was not built.

| `BenchmarkConfigure`, first staging, 32 cores | alternating runs |
| --- | --- |
| before, against more directories and threads (`7705266`) | 599 and 616 ms, against 347 and 368 ms |
| that, against a block group for each batch (`5bb1d0c`) | 371, 386 and 340 ms, against 314, 314 and 318 ms |

## Wrong guess

That the CPU would fall by a quarter, as in the small program. After `7705266` the benchmark's system time, clean-up included, had hardly
moved (4.8 s against 4.6 s): 16 threads spun on the locks of one block group. Separate groups took a further tenth off. So a cold builder is twice as
quick, and nearly as dear. Only sending configure to a builder that has the tree avoids that cost. A file system that fetches on demand would too, but
it would need `/dev/fuse`, and was not tried.

## Many outputs

Adopting a step's 40,000 output files into the cache was serial, and set a watch for each file. It now goes in batches, in parallel. With
the store in memory, hashing such an output takes 0.18 s on 32 cores, and storing and adopting it 0.65 s. Before, on four cores, these took 0.35 and 2.0 s.
