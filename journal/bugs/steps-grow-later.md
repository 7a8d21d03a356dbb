# `steps` of a build that was cut short can gain lines later (open)

**How it shows.** A hit's output has been collected, and is a recipe, or a directory that is selected from. A build that needs it is cancelled, or fails on something else. `steps` lists that hit and nothing behind it.
Once another build has made the output again, `steps` of the first lists the steps behind it too.

**Found by.** A tester of [a related fix](listed-but-not-kept.md).

**Cause.** No list is stored. A query evaluates the build as far as the cache allows at that time, and nothing records where the build stopped.

**Tried.** Refusing the list while such a blob is missing. Two lists then never differ, but the steps that did run are hidden, perhaps for good, and `TestCancelledBuildIsListedAroundACollectedHit` fails. It was undone.

**No fix fits the present store.** Take two cancelled builds. The blob is back when each is asked, and only the first was also asked while it was gone. The ledger and the cache hold the same for both.
The first must keep its short list, and the second may have gone past that blob, and must list what it needed there. Only a record tells them apart.

**Left to try.** A fact in the ledger that names the stored list, written when it is first asked for. That needs a new version of the store and the protocol, and so a stop of every cluster.

**Test.** `TestACancelledBuildListsTheSameOnceACollectedDirectoryIsBack`, marked as a known bug.
