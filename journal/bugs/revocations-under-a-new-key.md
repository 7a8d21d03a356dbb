# A new signing key locked its own admin out

**How it showed.** After a leak, an operator revoked the name in `client.json`, and changed the signing key as the manual says. The new `client.json` was refused as revoked, so nobody could give the permit.

**Found by.** A tester of the operator's tools.

**Cause.** The nodes kept the old key's revocations, and the new key issues each name's first generation.

**Fix.** The ledger and `revoked.json` record the key that a revocation is for, and a node ignores those of another. The new key voids all old credentials anyway.
Those of the fourth version name no key, and are recorded again under the one that the upgraded cluster starts with.

**Rejected.** Starting a new key's generations at the time of `cluster init`. A fast clock there would make its credentials irrevocable.

**Test.** `TestANewSigningKeyLeavesTheOldOnesRevocationsBehind`.

**Cost.** One more field in both.
