# A build could pass cold, and exceed a limit as a hit

**Found by** a tester of the limits.

**How it showed.** It took an output whose listing had over a ninth of `memory_bytes`.

**Cause.** Stamping a hit loads the listing, which a step that has just run does not need.

**Fix.** One listing alone may always be fetched. The limits on merges and references go by sizes, and stay. `TestALargeListingIsWithinTheLimitsAsAHitToo` shows it.

**Cost.** A scheduler with a low `memory_bytes` may briefly hold a listing of 128 MiB, and its decoded form.
