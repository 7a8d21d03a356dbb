# A build can pass cold, and exceed a limit as a hit

**Open.** Found by a tester of the limits.

**How it shows.** It takes an output whose listing has over a ninth of `memory_bytes`. `TestALargeListingIsWithinTheLimitsAsAHitToo` shows it.

**Cause.** Stamping a hit loads the listing, which a step that has just run does not need.

**To try.** Always allow a single listing. No fix was tried.
