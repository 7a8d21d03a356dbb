# `quarry up` on a copy deleted the original's blobs from the bucket

**How it showed.** An operator copied the directory of a running `quarry up --bucket`, and tried a short retention time on the copy. Within 40 s the original had lost outputs that it had just reported.

**Found by.** A tester of the operator's tools.

**Cause.** `up` lets copied disks elect, on the ground that its directory holds the whole cluster. With a bucket it does not. The copy has the original's key, and so took the bucket's folders for its own.

**Fix.** With a bucket, `up` waits on a copy as any other cluster does, and says what an overrule would do to the original.

**Rejected.** Giving the copy folders of its own. A cluster that has really moved would then never collect its old ones, and the original would still delete what the copy needs.

**Test.** `TestACopyOrARestoreTakesNoBucketForGranted`.

**Cost.** Moving such a directory to another disk takes one `quarry cluster overrule --force`.
