# A client for macOS

Engineers with Macs could not use a farm: ten packages did not compile, and the client imported the sandbox through `observe` and the nodes' commands.
No Mac was at hand, so the design is one whose every line can run on Linux.

| option | why not |
| --- | --- |
| A second program. | Two lists of commands to keep alike. |
| Stubs, so that every package compiles. | It links a sandbox that cannot work. |
| macOS's own calls, such as `TCP_CONNECTION_INFO` and `getattrlistbulk`. | Nobody could have run them. |
| **Calls that both systems have, which the tag `portable` also selects on Linux.** | Chosen. |

## The seams

| part | what the portable code does | what that costs |
| --- | --- | --- |
| `filetree` | Lists with the standard library, and knows a mount by its device. | A `stat` for each file. No stat cache, which rests on Linux's leases, so each build hashes all sources. |
| | Syncs with `os.File.Sync`. | That is `F_FULLFSYNC` for each output file, which is probably slow for large trees. |
| `rpc` | Counts bytes between TLS and the socket. | Lost packets go unseen, the round trip is the handshake's, and only pings end a dead connection. |
| `membership/cluster` | Cannot tell a file from its copy. | A pinned permit founds no cluster from a Mac. |
| `recipe/seal` | Refuses `quarry:program`, which no builder could run. | Such a recipe must name a program for Linux. |
| `cli` | Refuses by name what needs Linux. | That includes all of `quarry cluster`, though some of it could work. |

The terms of the tracer's report moved to `step/traced`, so `observe` needs no sandbox.

My first thought for `rpc` was to report nothing. But its callers take that for silence: with the counting removed, tests of `rpc/failover` saw a moving call ended and a long answer sent again.
The client also fetched 6 MB at 200 kB/s while cut off from the leader and a cache node. That made a poor test, since it passed without the counting too, only more slowly.
Two tests need Linux's count of lost packets, and so fail under the tag: `TestAConnectionThatDropsLargePacketsIsReset` and `TestALinkThatDropsPacketsIsBad`.

## Disks that ignore case

The test mounts one with FUSE. These faults were in the program for Linux too.

- `-o` compared names to keep from replacing a source. `-o PROJECT` with an output `src` replaced the sources in `project/src`, and exited with 0.
  It now compares inodes. Folding the names instead would have had to guess each disk's rules for Unicode.
  The price is a needless refusal if an output is a hard link to a source in the same directory.
- `--reports` wrote one report over another whose name differed only in case. It now clears all places first, and fails at one that is taken again.
- Two such names in one output were already refused, since each is created exclusively. The message now gives the cause.

## Figures

The client's CPU seconds on Linux, over six runs in turn on three busy cores, with 20,000 small files.

| | before | Linux | portable |
| --- | --- | --- | --- |
| `put`, already stored | 0.22 to 0.29 | 0.21 to 0.29 | 0.26 to 0.44 |
| `build -o` over an earlier output, each file an input | 0.57 to 0.90 | 0.60 to 0.78 | 0.64 to 1.18 |
