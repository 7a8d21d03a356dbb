# A failed build's page never showed the first error, if the cache was slow once

**How it showed.** `TestALongColouredLog` failed once under load. The page had the end of the log, and never the first error.

**Found by.** Reading, after that failure, which more likely had [another cause](log-of-a-failure-lost.md).

**Cause.** The dashboard waits 4 s for the log, and then does without. The page of a finished build did not ask again.

**Fix.** The pages of the build and of the step go on refreshing until the cache has answered.

**Test.** `TestTheFirstErrorAppearsOnceASilentCacheAnswers`.

**Cost.** An open page asks a silent cache again every 5 s.
