# A build that was cut short listed outputs that it did not keep

**How it showed.** `quarry steps` of a cancelled build listed hits that the build never came to. Nothing stamped their outputs, so those could be collected before the build was forgotten. So could those of a build that failed on a bad reference before its walk was done.

**Found by.** The work on [failed checks](unstamped-sources.md), which left it open.

**Cause.** No list of a build's steps is stored. A query evaluates it again, as far as the trace allows, and a cancel ends the evaluation before it can stamp that much.

**Fix.** `steps` of a build that did not succeed stamps all that it lists, before it answers. So whatever is there when it is first listed is kept for as long as the build, however that ended. `TestACancelledBuildRetainsAllThatItLists` and `TestACancelledBuildListsTheSameWhateverWasCollected` show it.

**Two bugs of the fix,** which a tester of it found. It left out a hit whose outputs were gone, so the line appeared once another build had made them again. Now the line is always there.
And it waited without end for a cache that could not stamp, until the client blamed the leader. Now it names the cache after 10 s: `TestAQuestionNamesACacheThatCannotStamp`.

**Cost.** After the first period, such a listing needs a cache that can stamp, and gives an error without one. It takes as long as the first build of a period spends on stamps, unless the leader knows them already. Not measured.

**A bad reference.** A build that fails on one now walks the rest of its hits, and stamps them before it ends: `TestABuildWithABadReferenceKeepsItsHitsBeforeAnyoneListsThem`. That delays its failure by one walk, which is not measured.

**Still open.** A hit that a cancelled build never came to can be listed though its outputs were collected before anyone asked. `TestACancelledBuildKeepsItsHitsBeforeAnyoneListsThem` is marked as a known bug.

**Rejected.** Walking the graph at a cancel: a cancel would wait for the cache and for the very build that it is to stop, and a walk after the end would not survive a failover. Recording how far the build came: its evaluator may be dead.
Leaving out a hit that is gone was tried, and undone as told above. No walk can keep a hit that was collected before the build began, so what is left needs [a record of the list](steps-grow-later.md).
