# A hungry step failed while a larger builder was briefly away, or had another image

Found by a tester of the scheduling core.

**How it showed.** A step failed with `limit_exceeded` on a small builder while the large one restarted, or had another system image. One that declared its memory failed with `no_builder` while the large one was ejected for a slow link.

**Cause.** `giveMore` and `ejectOutliers` looked only at the present members of the step's own pool, and the latter only at their slots.

**Fix.** A step that has used up a builder now *needs* more than that one has, if any builder of its platform that the leader still remembers is larger. It is then parked, or moves to another image, as one that declares its memory does. If none comes, its last run counts as one failed attempt. The ledger has each builder's platform and memory, for the next leader. An outlier is not ejected while a step fits it and no sound builder, and gets only such steps.

Bazel's actions could move only to the image that new builds use, so a hungry or wide one came back to the same pool. The leader's answer now names the image.

**Tests.** Those in `internal/dispatcher/hunger_test.go`, and `TestAHungryActionMovesToALargerBuilderOfAnotherImage`.

**What failed.** At first that wait ended the step whatever its `attempts`, as a tester of this fix found. And a needed outlier came back for all steps, so one without a cache held another user's build of 4 s for 92.

**Cost.** A step that no builder can hold fails up to 60 s later if a larger one left within 15 minutes. It starts its build again if a larger one has another image. Under protocol 8, a new leader takes every absent builder for large enough.

**Rejected.** Sparing every outlier that is larger than the sound builders. Machines of one type differ by a few MiB, so one of them could never be ejected. And excusing the wait for an ejected builder, which may last for ever.
