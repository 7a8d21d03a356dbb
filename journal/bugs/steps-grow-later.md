# `steps` of a build that was cut short gained lines later

**How it shows.** A hit's output has been collected, and is a recipe, or a directory that is selected from. A build that needs it is cancelled, or fails on something else. `steps` lists that hit and nothing behind it.
Once another build has made the output again, `steps` of the first lists the steps behind it too.

**Found by.** A tester of [a related fix](listed-but-not-kept.md).

**Cause.** No list is stored. A query evaluates the build as far as the cache allows at that time, and nothing records where the build stopped.

**Tried.** Refusing the list while such a blob is missing. Two lists then never differ, but the steps that did run are hidden, perhaps for good, and `TestCancelledBuildIsListedAroundACollectedHit` fails. It was undone.

**No fix could do without a record.** Take two cancelled builds. The blob is back when each is asked, and only the first was also asked while it was gone. The ledger and the cache hold the same for both.
The first must keep its short list, and the second may have gone past that blob, and must list what it needed there. Only a record tells them apart.

**Fix.** If the first listing has to go around missing content, or finds an output that is not whole, the leader stores its lines as a blob, and names that in the build's record before it answers. Later listings read the blob.
Any other list has just had all its content stamped, so evaluating again gives the same, and nothing is stored.

**Rejected.** Recording only the missing blobs: a scheduler that remembers a directory walks past it, so the list would depend on who is asked. Storing the list at the build's end: a cancel would wait for the cache, and most lists are never asked for.

**Cost.** A fact, in version 6 of the store. Such a first listing needs a cache that can write, and names the cache after 10 s without one. If the blob itself is lost, as after a restore, the build is evaluated again.

**Tests.** `TestACancelledBuildListsTheSameOnceACollectedDirectoryIsBack`, now on real nodes and across a restart, and `TestAListAroundACollectedDirectoryIsNotRepeatable`.
