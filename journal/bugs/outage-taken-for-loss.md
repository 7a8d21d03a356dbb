# An outage inside the bucket was taken for a loss

**How it showed.** While SeaweedFS could not reach one of its volume servers, `cat` called a blob missing, and an unreproducible step got a new identity and new bytes.

**Found by.** A tester with real servers.

**Cause.** SeaweedFS then answers with 200 and no body, just as [for rot](bucket-rot.md), and four such answers counted as a miss. A disk's unreadable copy counted as one too.

**Fix.** A node says that it has the blob and cannot read it. To a plain reader that is silence. An asker who can make the blob again takes it for a no, but as a weak presumption, on which no entry lapses. Such an object gets no stamp, so an uploader replaces it.

**Tests.** `TestAnAnswerThatBreaksOffProvesNoLoss` and `TestAnOutageInsideTheBucketProvesNothingMissing`. Two older tests demanded the miss: `TestAnObjectThatTheBucketCannotReadIsReplaced` now demands the third answer, and `TestAnOnlyCopyThatCannotBeReadIsNotCalledMissing` asks as a build does.

**Cost.** A field in the answer to a read. If an unreproducible output stays unreadable, its builds fail with `cache_unavailable` until the object is deleted or collected.

**A wrong guess.** The first try changed nothing on real nodes: that answer has an encoder of its own, which dropped the new field.

**Limit.** A scheduler of 0.8 does not know the answer, and takes it for a miss as before.
