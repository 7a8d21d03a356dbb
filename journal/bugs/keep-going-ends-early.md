# `--keep-going` ended in silence after about a hundred failed compiles

**Found by** a tester of the limits.

**How it showed.** Of 300 failing workspace steps, 112 were listed.

**Cause.** Their observations counted towards the 16 MiB of texts.

**Fix.** Past a bound of their own, later failures are listed without them. The last failure says so if a limit ends the build. `TestKeepingGoingReachesItsLimitWhateverStepsObserved` shows it.

**Cost.** Those later failures do not say what they looked at.
