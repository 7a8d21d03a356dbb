# An office's gateway took users who could not reach it

**How it showed.** After a second office added a gateway, Go lost its shared cache in the first, and `bazelrc` named that gateway to half of the users there.

**Found by.** A tester of the connectors.

**Cause.** Clients chose among all gateways that the leader heard.

**Fix.** They choose among those that take a connection.

**Tests.** `TestAGatewayOutOfReachIsPassedOver`.

**Cost.** With several gateways, a connection to each, and 0.5 s if one is silent.
