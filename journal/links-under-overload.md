# On an overloaded machine, a fault of one link costs more than 5 s

This is open.

**How it shows.** One of two builders gets a bad uplink, under builds that take 2 s, or 3.6 s on one builder. The machine had 70 to 130 runnable threads on 32 cores. For the second column, the program was built to see no load.

| fault | load unseen | overloaded |
| --- | --- | --- |
| packets of over 1,400 bytes are dropped | 5.6 to 8.1 s (3 builds) | 22 to 23 s (3 builds) |
| 300 kbit/s | 4.0 to 6.6 s (9 builds) | 3.6 to 53 s (9 builds) |

The last release took up to 23 and 36 s when overloaded.

**Cause.** With over 3 runnable threads for each processor, a builder waits eight times as long before it gives up a started step. With over 12, the leader waits 20 s for a silent builder.
Both keep slowness from running steps twice, and neither heeds the kernel's word that packets go unacknowledged.

**What a fix needs.** Both should heed that word. A starved process may send its probe late, so the leader must first know that the probe has left.

**Test.** `TestACutLinkCostsNoMoreOnAnOverloadedMachine` shows the leader's half.
