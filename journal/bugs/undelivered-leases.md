# A builder that no lease could reach kept getting them

**How it showed.** One of two builders received no packet of over 1,400 bytes. A chain of 8 pairs of steps, each with a command of 3 kB, took 14 to 17 s in place of 2.4, in build after build.

**The cause.** Each lease blocked its connection for over a second. The builder then opened another, which needs only small packets, and had the only free slot again.

**The fix.** A builder that has missed a lease counts as cut off, until it answers a padded message with padding. That works through a relay too. A lone builder stays in its pool.

**Test.** `TestABuilderThatMissedALeaseGetsNoMoreUntilLargePacketsReachIt`. With real packets, three such builds took 4.5, 3.6 and 3.6 s, and one builder alone needs 3.6.

**Cost.** After a lease is lost with its stream, one round trip and 18 kB before that builder gets another.

**Not built.** Resting the builder for a time that doubles: each new try costs a step over a second, for as long as the fault lasts.
