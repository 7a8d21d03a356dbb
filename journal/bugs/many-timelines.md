# Sixty timelines filled the leader

**How it showed.** Sixty clients asked for the timeline of a build of 200,000 steps, and the leader ran out of memory.

**Cause.** Only the evaluation had a bound on how many run at once. Each caller built its spans before that, and held them afterwards.

**Fix.** `timeline` and `steps` reserve 1 KiB a step, out of an eighth of the heap, until the answer is encoded. At most 16 are under way, and one that is too large goes alone.

**Test.** `TestLargeAnswersWaitForEachOther`.

**Cost.** Questions wait in line, small ones behind large ones, and a client gives up after a minute. An encoded timeline that its client does not read is not counted.
