# Each difference of a check writes its build's failures again

Open. Found by reading the code.

**How it shows.** A build with `--check` and `--keep-going` has told of 200 failures, of 8 KiB each. One difference then writes 1.6 MB to the ledger's disk. A build may have 16 MiB of messages and 1,000 differences, and other facts wait while each is applied. No answer is wrong.

**Cause.** Told failures have rows of their own, but in memory they are part of the build's record. `noteDifference` copies and writes that whole. So do the other rules that change an unfinished build, for images, lapses and pins.

**No fix has been tried.** One function could write an unfinished build's record, without the failures, which `loadTold` adds anyway.

**Test.** `TestADifferenceWritesNoToldFailureAgain` is expected to fail. It passes without the failures.
