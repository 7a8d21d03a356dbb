# A monitor's `du` failed a sound build

**How it showed.** `du` listed a builder's directory each second. A step of 2 s ran `chmod +x` on an input and put the time in its output. The build failed with `builder_lost`, 3 times of 3.

**Found by.** A tester of faults.

**Cause.** [An earlier fix](directories-by-staging.md) let an overlay only confirm a run. A visit at any time put every change to a copy in doubt, so no run of this step counted.

**Fix.** While a step with copies runs, the builder keeps asking whether a visitor has come: every 20 ms at first, and later every eighth of the step's age. A change whose change time is 10 ms before the last "no" is the step's own.
That holds only for copies that stay in their place: following moved ones [let a wrong result through](moved-input-removed.md). If the clock was set back, all changes stay in doubt.
For later changes, a run under an overlay counts if two such runs differ. The build then passed 3 times of 3 by the first rule alone.

**Tests.** `TestAChangeBeforeTheFirstVisitIsTheStepsOwn`, `TestAnEarlyChangeHidesNoLaterDamage` and `TestAStepThatNeverRepeatsSucceedsDespiteSteadyVisits`.

**Cost.** One `lstat` for each question, and a second look at each copy after a run that is in doubt. Not measured.

**Limit.** [Changes after a visit](visitors-rerun-steps.md) are still in doubt, and so is a copy that was moved, replaced or removed before it.
