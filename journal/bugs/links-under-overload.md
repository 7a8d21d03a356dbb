# On an overloaded machine, a fault of one link cost more than 5 s

**How it showed.** One of two builders got a bad uplink, under builds that take 2 s, with 70 to 130 runnable threads on 32 cores. Dropped large packets made them take 22 to 23 s, and 300 kbit/s up to 53 s.

**Found by.** Trials of bad links on a busy machine.

**Cause.** With over 3 runnable threads for each processor, a builder waits eight times as long before it gives up a started step. With over 12, the leader waits 20 s for a silent builder.
Both keep slowness from running steps twice, and neither heeded the kernel, which acknowledges packets whatever the load.

**Fix.** The leader keeps to 4 s once three probes in a row are lost, or the builder has reset its connection. A probe is lost only if the kernel is sending it again, since a starved leader may not have sent it at all.
The builder keeps to its usual times if the kernel has resent a packet to a cache node three times, or measures a round trip of 200 ms.

**What failed.** With resending alone, builds at 300 kbit/s still took up to 11 s: a narrow link seldom loses one packet three times.

**Tests.** `TestACutLinkCostsNoMoreOnAnOverloadedMachine`, `TestAResetForLostPacketsCostsNoMoreOnAnOverloadedMachine`, `TestAProbeThatHasNotLeftIsNotLost`, `TestOverloadDoesNotExcuseLostPackets` and `TestALinkThatDropsPacketsIsBad`.
Builds of 2.4 s with outputs of 2 MB, and a program that was built to see overload always:

| fault | the leader's half alone | both halves |
| --- | --- | --- |
| cut from all nodes | 6.1 s | 6.3 s (2 builds) |
| cut from the cache | 22 s | 6.0 to 6.5 s (3) |
| packets of over 1,400 bytes are dropped | 22 s | 6.4 to 6.8 s (4) |
| 300 kbit/s | 6.4 s | 6.1 to 7.6 s (8) |

At 300 kbit/s, two of the eight added 5.2 s. The last release, built to see no load, took 6.0 to 7.8 s there.

**Cost.** A starved builder that is 200 ms from a cache node, or loses packets to one, has no more patience than any other. While a quarter of the builders keep stalling, the leader still waits 20 s, since the network may be what is overloaded.
