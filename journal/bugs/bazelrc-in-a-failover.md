# In a failover, `bazelrc` passed over the office's gateway

**How it showed.** In about a third of failovers, it named another gateway than that of the user's `site_cache`.

**Found by.** A tester of the gateway.

**Cause.** It stopped waiting at the first gateway that the new leader had heard.

**Fix.** It waits up to three seconds for the site's. Go's cache does not, since it asks at each command.

**Test.** `TestASitesGatewayGetsTimeToFindANewLeader`.

**Cost.** `bazelrc` takes those three seconds if the site's cache is down or is no gateway, or if the leader is of 0.8.
