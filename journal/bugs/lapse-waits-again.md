# Each lapse waited a new minute for a node that was long dead

**How it showed.** Beside a dead cache node and a restarted one, a build had not ended two minutes after the last fault.

**Found by.** The simulator: seed 3001003 of `TestStormsOfTestsAndReleases`.

**Cause.** A [lapse waits 60 s](lapse-beside-a-restart.md) for the silent node, and each counted from its own start. So a chain of unreproducible steps took a minute each, for as long as the node stayed a member. The first guess was that this build had two lapses. It had one, which began after a slow election.

**Fix.** The wait ends once the scheduler's probes of every silent node have failed for that long.

**Cost.** None.

**Test.** `TestNoBuildWaitsAgainForANodeThatIsLongDead`.
