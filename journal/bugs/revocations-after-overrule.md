# An overrule brought revoked credentials back

**How it showed.** All schedulers lost their disks, and an operator overruled their wait. A revoked admin then made a token, although every cache node still refused that admin.

**Cause.** Revocations went only from the ledger to the cache nodes.

**Fix.** A cache node now tells what it has heard to each new leader, and to every scheduler while there is none, so that a revoked admin cannot overrule either. A leader records what its ledger lacks.
As with `revoke`, a member's name is not taken, so a cache node cannot shut out a scheduler. Telling only the leader would have left the admin a moment after each overrule.
A revocation of which no node in reach has heard is lost with the ledger until such a node returns, and `overrule` says so.

**Test.** `TestRevocationsOutlastTheLedger`.

**Cost.** A new field in the protocol. A cache node is now trusted to name revoked users and builders.
