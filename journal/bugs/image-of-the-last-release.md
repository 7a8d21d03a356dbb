# An image of a stopped 0.10 cluster collected its original's objects

**Found by** a tester of [the fix for images](image-collects-the-bucket.md).

**How it showed.** An image of a stopped 0.10 cluster was started at another path with this release, as to rehearse the upgrade. It deleted a file that the original had pinned.

**Cause.** The notes and claims of 0.10 have no signs of their place, and no signs passed for the same signs. So the image deleted the original's claims.

**Fix.** A node forgets the claims in a note of 0.10, and takes the ledger's word only for a claim with signs. A claim of 0.10 is thus deleted only by a peer that has heard of it from its running node, as in a rolling upgrade.

**Cost.** A lone cache node, or all that are upgraded at one stop, keep the folders of that moment until an operator deletes the claims that the logs name.

**Test.** `TestAClaimOfTheLastReleaseIsEndedOnlyByThoseWhoHeardItsNode`.

**Limit.** An image that is started with 0.10 itself still deletes the claims.
