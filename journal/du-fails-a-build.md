# A monitor's `du` failed a sound build

**How it showed.** `du` listed a builder's directory each second. A step of 2 s ran `chmod +x` on an input and put the time in its output. The build failed with `builder_lost`, 3 times of 3.

**Found by.** A tester of faults.

**Cause.** [An earlier fix](directories-by-staging.md) let an overlay only confirm a run. A visit at any time put every change to a copy in doubt, so no run of this step counted.

**Fix.** While a step with copies runs, the builder keeps asking whether a visitor has come: every 20 ms at first, and later every eighth of the step's age. A change whose change time is 10 ms before the last "no" is the step's own.
Moved copies are followed by inode, so later damage to them still spoils the run. If the clock was set back, all changes stay in doubt.
For later changes, a run under an overlay counts if two such runs differ. The build then passed 3 times of 3 by the first rule alone.

**Tests.** `TestAChangeBeforeTheFirstVisitIsTheStepsOwn`, `TestAnEarlyChangeHidesNoLaterDamage` and `TestAStepThatNeverRepeatsSucceedsDespiteSteadyVisits`.

**Cost.** One `lstat` for each question, and a walk of the step's directory after a run that is in doubt. Not measured.
A copy that the step moved before the visit is one of [its own files](emptied-under-steps.md) in one respect: its removal may go unseen.

**Limit.** [Changes after a visit](visitors-rerun-steps.md) are still in doubt.
