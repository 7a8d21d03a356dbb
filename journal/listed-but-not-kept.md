# A build that was cut short listed outputs that it did not keep

**How it showed.** `quarry steps` of a cancelled build listed hits that the build never came to. Nothing stamped their outputs, so those could be collected before the build was forgotten. So could those of a build that failed on a bad reference before its walk was done.

**Found by.** The work on [failed checks](unstamped-sources.md), which left it open.

**Cause.** No list of a build's steps is stored. A query evaluates it again, as far as the trace allows, and a cancel ends the evaluation before it can stamp that much.

**Fix.** `steps` of a build that did not succeed stamps all that it lists, before it answers. It leaves out a hit whose outputs are gone by then. So whatever has once been listed is kept for as long as the build, however that ended. `TestACancelledBuildRetainsAllThatItLists` and `TestACancelledBuildListsNoHitThatWasCollectedBeforeAnyoneAsked` show it.

**Cost.** After the first period, such a listing needs a cache that can stamp, and gives an error without one. It takes as long as the first build of a period spends on stamps, unless the leader knows them already. Not measured. The list can depend on when it is first asked for, and a hit is also left out if the cache has lost it to more faults than it can bear.

**Rejected.** Walking the graph at a cancel: a cancel would wait for the cache and for the very build that it is to stop, and a walk after the end would not survive a failover. Recording how far the build came: its evaluator may be dead.
