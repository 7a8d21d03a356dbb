# The cache's roofline

**Problem.** Cache nodes took 6.7 ms of CPU for each step of Small Day. At 36,000 steps a second, 24 nodes of 4 cores have 2.7 ms, and should use under 2.

Figures are from four cores of a busy machine, shared with the load. Trust only counts and CPU times, and no difference under 5%. `tools/cacheload` makes builders' calls without their steps.

## Where it goes

Small Day's figure is mostly not a step's. In a shrunken run, each build stored 29 MB, three times. That is about 490 of its 690 ms, and idling another 160. The cold build before it cost 2.7 ms a step, for two writes, one read and two syncs.

| three nodes together, ms | 25 kB out and two reads, 1,500 steps a second | one blob of 3.2 MB, read once |
| --- | --- | --- |
| SHA-256, of three copies | 0.07 | 8.8 |
| AES and checksums | 0.07 | 7.0 |
| sockets | 0.11 | 5.7 |
| files and syncs | 0.24 | 9.3 |
| **those together: the floor** | **0.49** | **31** |
| copies, allocation and page faults | 0.21 | 14 |
| waking threads | 0.13 | 4.4 |
| the rest: gRPC, the runtime and our own code | 0.56 | 11 |
| measured, before the changes below | 1.39 | 61 |

Unpacking adds 1.2 ns for each plain byte at each copy, and spares three quarters of the other costs of bytes. The client in a builder takes 0.85 ms for such a step. Serving a MB costs a node 2.0 ms, and its reader 2.6, of which 1.4 are SHA-256, AES and the socket.

## The capacity, worked out

- **Processors.** 1.4 ms a step at a third of the target's rate for each node, and about 0.15 more for each further read. That fits, but was not run on 24 nodes. On these four cores 24 nodes were overloaded at 800 steps a second, and took 4.8 ms, handshakes included.
- **Disks come first.** Three copies of 25 kB are 112 MB/s at each node, of 131, before the file system's journal and the scrubber's 10. So outputs of noise leave no room. Real objects need a quarter of that. Syncs adapt, since writers gather while one is under way.
- **Idle.** A node takes 20 ms a second, half of it for waking. With 1,000 builders and 24 nodes it has about 200 calls and pings a second, against 6,000 calls at the target.

## Tried

| change, two runs each | nodes | builders | |
| --- | --- | --- | --- |
| Large blobs' chunks go from gRPC's frames into pooled buffers | 52, 55 to 49, 50 ms a blob | 24, 24 to 22, 23 | kept |
| So does `Copy` of a blob of 512 KiB or more | | 87, 81 to 77, 77 ms for 32 MB | kept |
| A read buffer of 2 KiB, in place of 32 | 49, 50 to 49, 47 | 22, 23 to 22, 22 | kept, for 30 KiB less on each connection |
| The TLS records of one write leave in one system call | 72, 70 to 64, 70 ms for 32 MB | 79, 76 to 72, 76 | kept, for 165,000 packets in place of 310,000: [tunnels cost by the packet](cache-calls.md) |
| That, with writes of 128 KiB in place of 32 | 65, 70 | 71, 77 | dropped: 142,000 packets, and longer waits on slow links |
| Raw system calls on sockets, so as not to wake Go's monitor thread | 1.38 to 1.36 ms a step, one run | 0.90 to 0.88 | dropped |

I expected a tenth from the last. Timers and the disk's calls probably wake that thread just as often.

**What is left.** A small step costs nearly three times its floor, and its profile is flat. Only fewer calls, or a transport other than gRPC, would change that much.
A node still reads each chunk into new memory, which is a tenth of serving it. A proof of marks asks about every file below a new page, which was a sixth of the nodes' CPU in `load in-flight`.

## Zones and years, measured again

One run each, in network namespaces.

| | |
| --- | --- |
| A zone of three goes, under two builds of 2.1 s a second: the slowest build. The leader's zone is killed; cut off; both; another is cut off | 5.3; 6.4; 5.5; 6.6 s, reruns included, and none failed |
| Bytes sent ÷ the share, with 12 nodes and blobs of 125 kB: add; replace | 1.05; 1.01 |
| The same with blobs of 1 kB | 1.46; 1.25 |
| A restart by SIGKILL, beyond the idle rate | 0.2 MB |
| GoogleTest's objects with `-g`, at `-O0`; `-O2`: stored and sent ÷ plain | 0.23; 0.22 |
| 50 million blobs, files in the page cache: live heap; start | 0.65 GB; 2.2 s |

So 100 million take 1.3 GB, which Go's collector may double, and 4.4 s. After a reboot, reading their keys at 125 MiB/s adds 6 s.

## On 1,000 builders

In Day, 24 nodes took 1.3 cores each at 5,000 steps a second, which is 6 ms a step and not 1.4. I expected calls, or stand-ins for slow reads. The profiles showed bytes: the nodes encrypted five times as much as they decrypted.
Builders' disks filled at 12 to 20 GB a second in all, where the workload's inputs come to about 5, by a rough count. Each build that waited for a rebuild had its own builder fetch ahead for the same link, which runs once. In a model of 40 builds and 100 links, 1,000 builders fetched, and with shared bookings 100.
Of the rest, 31% of the profile is the floor for storing: SHA-256, unpacking, and writing to the page cache.

With shared bookings, the nodes took 0.92 of a core, and sent about 3 GB a second in all, packed. Storing on the critical path then took:

| ms | least | median | p90 |
| --- | --- | --- | --- |
| an object of 25 kB | 3 | 7 | 18 |
| a library of 2.3 MB | 22 | 41 | 98 |
| a program, with 3.3 MB | 33 | 88 | 203 |

The first guess was that these wait behind bulk at the capped disks. But those wrote 35 MiB a second, and small writes, which share them, were quick. Packing takes 9 ms for each large blob, on a core that the builder shares.
I tried packing while the go-ahead is on its way, and checking a chunk while it is written. On one machine a blob of 2.4 MB took 53, 47 and 51 ms, against 49, 71 and 47 without. Worked out, it saves 5 ms on the farm. It was dropped.

## Idle

Three idle nodes with 30,000 blobs took 0.087 and 0.075 of a core, mostly for waking. The scrub woke 50 times a second. At 5 times, and the same rate, they take 0.050 and 0.057, with 15,000 switches of context in 8 s in place of 28,000.
