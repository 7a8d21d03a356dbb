# A restart of a platform's only builder failed the builds in line

**Found by.** A tester of the operator's tools.

**How it showed.** The runbook's restart lets a builder finish its steps. If one had over 60 s left, other builds failed with `no_builder`, though the builder was only busy.

**Cause.** A builder that is leaving is out of its pool at once, so the time of the waiting steps counted.

**Fix.** It counts only from the end of that builder's last step. `TestStepsWaitForTheOnlyBuilderWhileItFinishesBeforeARestart` shows it.

**Cost.** If the builder does not come back, the failure comes later by the length of its last step.
