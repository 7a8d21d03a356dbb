# A shared step runs again if its owner ends during a failover

Open. Found by a developer, as the cost of [giving adopted steps an owner](adopted-steps-without-an-owner.md).

**How it shows.** Two builds share a running step, and the one that its lease names ends during a failover. The other is too large to state all its wants. The new leader stops the step after 10 s, and starts it again once that build asks. Only time is lost.

**Cause.** A lease names one build, and the old leader had no chance to name the next. `goByOwners` takes a step whose named builds have all ended for one that nobody needs.

**No fix has been tried.** Sparing every such step would bring the earlier bug back. A lease could name all its builds.

**Test.** `TestASharedStepOutlivesAnOwnerThatEndsInAFailover` is expected to fail. It passes without the build that ends.
