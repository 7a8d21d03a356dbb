# With several cells, a step failed for memory that another builder had

Found by the simulator, in one of 300 seeds of the storm `overflow` with several cells.

**How it showed.** A step ran out of memory on a small builder, and its cell began a new epoch. The build then failed with `limit_exceeded`, though a builder that was large enough was up.

**Cause.** The small builder's report reached the new epoch 16 ms after that began, and before the other cells' censuses. `Fleet.MayHold` knew of other cells' builders only by those, so it found no larger one. The same gap opened when a cell was out of touch for 10 s, and while a builder moved between two cells.

**Fix.** `MayHold` also asks the ledger, which has every builder's size. Only the size of a disk still needs a census, and without one a disk is taken to be ample.

**Tests.** `TestAStepOutgrowsItsBuilderBeforeTheOtherCellsHaveSpoken`, in `internal/dispatcher`. It replaces a test that ran 300 storms in the hope of meeting the case.

**Rejected.** Waiting for the censuses before judging the report. That covers only the first of the three gaps.
