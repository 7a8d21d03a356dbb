# A build waited beside an idle builder

**How it showed.** One of two builders ran a step of 50 minutes. The other was idle, and was paused for 2 s in every 10. A build of `echo` had no answer after 120 s, and `why` named no cause.

**Found by.** A review of [the fix that spares a starved builder](starved-builder-holds-builds.md), which had caused it. No released version has it.

**Cause.** A sound builder counted as a stand-in whether or not it would ever have room.

**Fix.** Once the next step in line, or a wide one for which slots are kept, has waited 40 s, the pool's starved builders get work again, after the others. That is the longest that one stall can hold a step.
It lasts until they have recovered, or each step of a chain would wait 40 s anew. `why` names a builder that is spared. `status` still shows it as `up`.

**Cost.** A step can still wait 40 s beside a free slot. After such a wait, a starved builder holds new steps through its stalls, as in the sixth version. Unmeasured.

**Test.** `TestAStarvedBuilderIsSparedOnlyUntilAStepHasWaitedLong`.
