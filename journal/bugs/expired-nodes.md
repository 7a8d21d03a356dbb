# Nodes accept each other's expired credentials

**How it showed.** A builder's credential was let in four lifetimes after its end.

**Found by.** An audit of the manual.

**Cause.** `CheckPeerExpiry` passes over nodes on purpose, so that a cluster outlasts a long stop and any wrong clock.

**Still open.** No fix has been built. One to try is to let the credentials of builders and gateways expire by the proven clock, as users' do. An admin's wrong clock can put that ahead, so it must not stop all builders. Revoking the name shuts one out.

**Tests.** `TestANodeRefusesABuilderWhoseCredentialExpiredLongAgo` is expected to fail.
