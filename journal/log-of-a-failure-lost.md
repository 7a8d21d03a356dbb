# A failed step lost its log on a busy machine

**How it showed.** `TestALongColouredLog` failed in two of nine runs of the suite under load. The failure had only the end of its log.

**Found by.** Runs of the whole suite.

**Cause.** A builder gave the cache one second to take a failed step's log, whatever its size, and then reported the failure without it.

**Wrong guess.** I first blamed [the dashboard's own patience](first-error-never-came.md). That was a bug too, but the test failed again after its fix.

**Fix.** The builder waits 4 s, and a second more for each 256 KiB.

**Test.** `TestAFailedStepKeepsItsLogThoughTheCacheIsSlow`.

**Cost.** A builder that cannot reach the cache reports a failure that much later. A cache that is slower still costs the log, as before.
