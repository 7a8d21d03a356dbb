# A node took a later release's revocations for damage

**How it showed.** A node that found a `revoked.json` of an unknown version logged a warning, served the revoked credentials until the ledger told it of them, and then replaced the file.
It treated `members.json` and its directory's mark alike. No release has written such a file yet.

**Found by.** A review of the formats. The fifth version had added the signing key to `revoked.json`, and widened its numbers, without raising its version.

**Cause.** Every error in reading these files counted as damage, which the ledger's word mends.

**Fix.** A node exits with 2, and a restore refuses the directory, if one of the three has a later version.

**Rejected.** Raising the version of `revoked.json` now. Its fields already tell the releases' files apart, and the fifth version would then ignore the new ones.

**Tests.** `TestANodeRefusesTheListsOfALaterRelease`. `TestEachReleasesRevocationsAreRecalled` reads each released form, and passed before the fix too.

**Cost.** Rot that turns the version's one digit into a higher one keeps a node from starting until the file is deleted. The message says so.
