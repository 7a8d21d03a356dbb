# Small writes timed out behind slow uploaders

**How it showed.** By reading, and then in a test. A node admits 1 GiB of small writes at a time, which 32 slow clients can fill. It turned all others away, and they gave up after their patience.

**Fix.** That refusal counts as waiting in line. `TestWaitingBehindSmallWritesInTransitIsProgress` shows it.

**Cost.** Those who wait try again every 0.5 s at most. [Their order](starved-small-writes.md) came later.
