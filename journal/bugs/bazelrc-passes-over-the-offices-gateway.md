# `bazelrc` passed over an office's gateway

**How it showed.** With two gateways in reach, 5 of 12 users whose files named a `site_cache` got the other one.

**Found by.** A tester of the connectors.

**Cause.** The choice went by the user's key alone.

**Fix.** The leader tells the address of the gateway that the file names, and `bazelrc` takes it if it is up and in reach. Under a leader of 0.8 the choice is as before.

**Tests.** `TestBazelrcNamesTheGatewayOfTheUsersSiteCache`.

**Cost.** None.
