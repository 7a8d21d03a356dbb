# Catching up never ended at 10 Mbit/s

**Cause.** A chunk of 2 MiB took 1.7 s, and the follower asked for it again every 500 ms. The copies filled the link and the leader's memory.

**Fix.** The follower names the size of each chunk. It starts at 64 KiB, doubles while chunks come promptly, and halves when one is late. Each repeat waits twice as long as the last.

**Test.** `TestCheckpointCrossesASlowLinkAboutOnce`. Before, it sent 17 MB of a checkpoint of 8 MB without finishing.

**Cost.** Five more round trips before chunks have their full size, and a lost chunk is asked for again after 1 s.
