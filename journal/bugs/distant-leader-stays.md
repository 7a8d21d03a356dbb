# A distant leader did not give way after a failover

**How it showed.** All round trips took 24 ms. The leader was restarted, and 20 s later its successor was cut from the cache nodes. That still led after 75 s, and `steps` exited with 1. With a builder cut too, a build failed with `cache_unavailable`.

**Found by.** A tester of the promises.

**Cause.** A leader that turns slow soon after its predecessor was [takes that for the lead's own work](../links.md), and stays for ten minutes. Any delay of 20 ms counted as slow, so across sites every successor did.

**Fix.** Only what exceeds the least delay that this scheduler has had counts, from 4 s before it began to lead.

**What failed.** The least delay since the process started: the tester's links became distant only afterwards, as they do when a route changes.

**Test.** `TestDistanceIsNotTakenForTheLeadsWork`.

**Cost.** A scheduler whose link was already full while it followed takes that for its distance, and may hand over once more than it needs to. Not measured.
