# One pin stopped all collection, or could crash each leader

**How it showed.** Nothing was collected once a pinned build had ended at a limit, beside a dead and a restarted cache node, or on disks that another program had filled. `pins` and `status` did not say why, nor `lost` after a restore. By the code, a build that had crashed schedulers was evaluated again for its pin.

**Found by.** Testers of the cache, the promises and the members, and a review of the design.

**Cause.** A pin holds the horizon until it is renewed. A renewal had a build's limits, wanted proof about blobs that were long gone, and needed room.

**Fix.** `retain.Stamper` has no such limits, and a list leaves out what was gone. Each cache node holds a file `ballast`, which it deletes when its disk is full. A build that was ended for crashes is not evaluated, and its pin is `lost`. A failing renewal is named, and a restore makes all pins due.

**Test.** `TestThePinOfABuildThatEndsAtALimitStopsNoCollection`, `TestAPinIsRenewedBesideADeadAndARestartedCacheNode`, `TestAPinKeepsNoFullDiskFull`, `TestNoPinHasABuildEvaluatedThatCrashesSchedulers` and `TestPinsAreLostStraightAfterARestoreWithoutContent`. The second at first waited in vain for a blob to leave a disk. By the code, a node that may lack blobs collects only when it is nearly full.

**Cost.** The ballast takes 1.5 MiB to 192 MiB. A program that goes on writing can take that room too. A pin's first list still needs room. [A bucket](pin-keeps-a-bucket-past-its-quota.md) has no ballast.
