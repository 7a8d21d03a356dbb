# The order of a listing told of earlier steps

**How it showed.** Under an overlay, `find`, `tar` and `ls -U` gave other orders for one identity on one builder. It depended on which layers were cached, and on how the recipe divided the tree among its inputs.

**Found by.** A review of the fix for the builder's past.

**Cause.** An overlay lists the names of a directory's lowest layer first, and then the others.

**Fix.** Wherever the lowest layer lacks a name or has one too many, an index at the bottom of the stack has all of that directory's names, as links that the layers above hide. It is cached like any layer.
If a stale file in a similar layer would hide the index, the step gets its whole tree as one layer. On ext4 the inputs are now listed as their copies would be.
At first a name too many got no index. A review found that a step which created that name saw it listed in its old place.

**Tests.** `TestTheOrderOfListingsTellsNothingOfEarlierSteps`, `TestTheOrderOfListingsTellsNothingOfNamesThatEarlierStepsHad` and `TestAStackThatWouldHideItsIndexIsABadGuess`.

**Cost.** Five steps each added a new name to a tree of 10,000 files, on three cores of a busy machine. With 100 directories, staging took 5 to 7 ms, up from 1. With all files in one, it took about 330 ms, up from 8 to 16. A removed name needs an index too, which was not measured.

**Limit.** File systems that list by age may still show the stack, and [disks differ](directories-by-staging.md).
