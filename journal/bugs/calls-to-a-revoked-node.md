# Clients and builders call a revoked node

**How it showed.** A connection with a user's settings got an answer from a cache node whose name was revoked.

**Found by.** A review of the revocations.

**Cause.** Only schedulers, cache nodes and gateways hear of revocations. A member cannot be revoked, so it takes a caller whose list still has a removed member, and somebody with that member's credential at its address.

**Still open.** No fix has been built. Callers would have to learn and keep the revocations, and one that reaches only the revoked node could still not know.

**Tests.** `TestAClientCallsNoRevokedNode` is expected to fail.
