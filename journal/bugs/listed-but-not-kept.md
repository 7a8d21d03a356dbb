# A build that was cut short listed outputs that it did not keep

**How it showed.** `quarry steps` of a cancelled build listed hits that the build never came to. Nothing stamped their outputs, so those could be collected before the build was forgotten. So could those of a build that failed on a bad reference before its walk was done.

**Found by.** The work on [failed checks](unstamped-sources.md), which left it open.

**Cause.** No list of a build's steps is stored. A query evaluates it again, as far as the trace allows, and a cancel ends the evaluation before it can stamp that much.

**Fix.** `steps` of a build that did not succeed stamps all that it lists, before it answers. So whatever is there when it is first listed is kept for as long as the build, however that ended. `TestACancelledBuildRetainsAllThatItLists` and `TestACancelledBuildListsTheSameWhateverWasCollected` show it.

**Two bugs of the fix,** which a tester of it found. It left out a hit whose outputs were gone, so the line appeared once another build had made them again. Now the line is always there.
And it waited without end for a cache that could not stamp, until the client blamed the leader. Now it names the cache after 10 s: `TestAQuestionNamesACacheThatCannotStamp`.

**Cost.** After the first period, such a listing needs a cache that can stamp, and gives an error without one. It takes as long as the first build of a period spends on stamps, unless the leader knows them already. Not measured.

**A bad reference.** A build that fails on one now walks the rest of its hits, and stamps them before it ends: `TestABuildWithABadReferenceKeepsItsHitsBeforeAnyoneListsThem`. That delays its failure by one walk, which is not measured.

**What was collected before anyone asked** cannot be kept, so the line says so. The stamping already knew which outputs were not whole, and threw that away. They are now listed again in `lost_outputs`. At first they also left `outputs`, and a program that compares a line with the trace took that for a changed entry.

**Hits that it never came to.** The record has only the number of steps that the build had results for. If the walk finds no more, it came to them all. Otherwise each hit has `maybe_unreached`, since nobody knows which.
`TestACancelledBuildPassesOffNoCollectedOutputAsKept` shows both. It replaces a marked test that wanted each listed output stamped before the cancel, which only the rejected walk at a cancel, or an empty list, could give.

**Rejected.** Walking the graph at a cancel: a cancel would wait for the cache and for the very build that it is to stop, and a walk after the end would not survive a failover. Recording how far the build came: its evaluator may be dead.
Leaving out a hit that is gone was tried, and undone as told above. No walk can keep a hit that was collected before the build began, and a list with such a hit is [stored](steps-grow-later.md).
