# A renewal in a bucket handed rot on

**How it showed.** One byte rotted in the newest of three copies of a pinned file of 3 MB, and collection then deleted the good ones. A build hit a rotten large output, and reported a digest that could not be fetched.

**Found by.** A tester of the store.

**Cause.** A large object was copied inside the bucket unread. A write or a stamp that found an object in place went by its length.

**Fix.** An object is read back before it gets a stamp, or stands in for a write. A renewal reads a large source before the copy, since a bad one could replace what another node has just confirmed, and reads the copy afterwards. On a mismatch it goes on to an older copy.
Collection reads the latest copy of each blob whose older one it would delete, and spares the older one unless that is good.
That was not enough: on SeaweedFS, with pins and a retention time of 15 s, a *deleted* later copy looked like a blob that nobody needs, and the good one went before the background pass had noticed. So a renewal now leaves an empty note under `renewed/` beside its source. Release 0.8 ignores such notes, and does not delete them.

**Tests.** `TestARenewalPassesOverARottenCopy`, `TestNothingIsStampedForItsLength`, `TestAWriteReplacesARottenLargeObject`, `TestCollectionGivesUpNoGoodCopyForABadOne` and `TestCollectionSparesACopyWhoseRenewalWasDeleted`.

**Cost.** One reading is a `HEAD`, a `GET` for each 2 MiB, and all of the blob's bytes. Each renewal also adds a `HEAD`, and a `PUT` by up to three nodes. By the code:

| when | readings added |
| --- | --- |
| a new blob | two, by the owners that did not write it |
| a stamp on an object that is in place | one by each of three owners, which then remember it for a minute |
| a renewal of a small blob | none by a node that copies it, which always read it |
| a renewal of a large blob | two by a node that copies it |
| a collection | one by each node for each blob that lives on, and a listing of the cluster's folders |

**Limit.** Rot after a reading is found [a little later](unwatched-objects.md). A cache node of 0.8 still goes by the length.

## Measured

SeaweedFS counted these while 40 builds made about 390 entries, and stored 14 MB. There were three cache nodes, a retention time of 60 s, and four cores for all. Each row is one run, and a longer run renews more. Reads are `GET` and `HEAD`.

| | seconds | reads | writes and copies | listings | MB read |
| --- | --- | --- | --- | --- | --- |
| Release 0.8 | 50 | 20,659 | 3,273 | 9 | 222 |
| Verifying, with [each caller writing the note](crowd-writes-one-note.md) | 88 | 34,951 | 6,052 | 218 | 239 |
| Verifying | 22 | 22,982 | 2,941 | 30 | 193 |
