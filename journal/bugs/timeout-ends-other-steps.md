# A step that timed out as it started sent SIGTERM to other steps

**Found by** the recorded check of the promises, on a machine that ran the test suite beside it.

**How it showed.** Within a second, several steps of unrelated builds failed with "the step was ended by signal 15". Three more runs passed. Steps with timeouts of a few milliseconds beside a long one then showed it within a minute.

**Cause.** At a timeout the supervisor signals each process in the `/proc` below its jail's root. We infer from the fix that init can be told to end before it has changed that root, so that this is the machine's `/proc`. The same request is made when a step is stopped. A guarded builder did not take those signals for an intruder's.

**Why it came out now.** Release 0.10 has the same code, but it ran a step that died of SIGTERM again in silence. Once a guarded builder went only by its evidence, such a step failed.

**Fix.** The supervisor opens that directory once, checks that its process 1 is in the jail's namespace, and signals only through that descriptor. Otherwise it tries at its next round.

**A wrong guess.** That a test beside the check had sent the signals. The builder would have seen those.

**Cost.** Two calls of `stat` for each step that is asked to end.

**Later.** The list was of that builder's steps, and not of the whole machine. Others read it too, so [another fix](new-jail-lists-other-steps.md) has replaced this one.

**Test.** `TestAStepThatTimesOutAsItStartsEndsNoOther`.
