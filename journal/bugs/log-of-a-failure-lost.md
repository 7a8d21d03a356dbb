# A failed step lost its log on a busy machine

**How it showed.** `TestALongColouredLog` failed in two of nine runs of the suite under load. The failure had only the end of its log.

**Found by.** Runs of the whole suite.

**Cause.** A builder gave the cache one second to take a failed step's log, whatever its size, and then reported the failure without it.

**Wrong guess.** I first blamed [the dashboard's own patience](first-error-never-came.md). That was a bug too, but the test failed again after its fix.

**What failed.** The first fix waited 4 s, and a second more for each 256 KiB. A review of it found that a cut link then held a failure back for up to 12 s, and a slow link still cost the log.

**Fix.** The upload has no deadline. It ends after 3.5 s in which nothing moves on the links that it uses, by the kernel's word, or after the usual 30 s in which the cache gets no further.
Silence alone did not do: duplicate acknowledgements look like life on a link that is cut one way, and the node still speaks on one that drops large packets. So resending and unacknowledged bytes count too.

**Tests.** `TestAFailedStepKeepsItsLogThoughTheCacheIsSlow` and `TestACallInHasteWaitsForASlowNodeButNotForOneOutOfReach`. With a log of 2 MiB, one builder and three cache nodes, one run each:

| link to the cache | first fix | now |
| --- | --- | --- |
| cut, both ways or either | 12.2 s, no log | 3.7 s, no log |
| drops large packets | 12.1 s, no log | 4.3 s, no log |
| 1 Mbit/s | 12.9 s, no log | 49 s, whole log |

**Cost.** On a slow link a failure waits for its log, as a success does for its outputs. If the cache's disks hang, it waits 30 s.

**Later.** The 3.5 s were [a bug of their own](failed-runs-stored-with-less-care.md), and are gone.
