# A step that is rerun after collection has no log

This is open, and no fix was tried.

**How it shows.** A step prints something that differs from run to run. Its files are collected, and a later build reruns it. `quarry logs` then exits with 2, and `steps` lists a log that `cat` cannot give. Every later hit has the same.

**Found by.** A tester of retention.

**Cause.** The trace entry never changes, and names the first run's log. The rerun's is uploaded, but nothing records it.

**What a fix needs.** The ledger must keep a later log beside the entry, and builds that hit it must retain that one. That changes the store's format.

**Test.** `TestAStepThatIsRerunAfterCollectionHasALog`.
