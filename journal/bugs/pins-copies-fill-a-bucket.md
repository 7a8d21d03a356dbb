# A large pin's own copies keep a bucket past its quota

Open. Found by a tester of the cache.

**How it shows.** With one pin of 55% of a bucket's quota, the bucket was past that 94% of the time, and builds waited. At 10% it never was. Nothing is lost.

**Cause.** A stamp in a bucket is a copy in the period's folder, and a folder goes only as a whole. So a pin has three or four copies at a time.

**What failed.** Deleting a renewal's source once its copy had been read back. The pin then took its room once, but `TestCollectionSparesACopyWhoseRenewalWasDeleted` lost a pinned file: older copies are what a pin goes back to when the newest rots or is deleted.
A reader that tries the new folder before the copy, and the old one after the deletion, would also take the blob for gone. Both are worse than a wait, so that was undone.

**Test.** `TestARenewedBlobTakesItsRoomOnce` is expected to fail.
