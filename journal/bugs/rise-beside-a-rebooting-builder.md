# The protocol rose while the one old builder rebooted

**Found by.** A reviewer of the design, by reading.

**How it showed.** The runbook says to keep one builder old while in doubt. If that was away for 10 s, the protocol rose, and no scheduler could go back.

**Cause.** The leader looked only at connected builders and gateways.

**Fix.** It waits for every node that `status` lists, unless that was new when this leader last saw it. `TestAPlatformNeverReturnsToTheLastReleasesEntries` stops the old builder for 13 s.

**What would not do.** Recording each builder's release in the ledger: before the rise, a fact can have no new field.

**Cost.** A builder that has left for good delays the rise by up to 15 minutes, unless it is removed.
