# A drained node raised a critical alert

**How it showed.** `QuarryTooFewCopies` held once a drained cache node was stopped, as the manual says to.

**Found by.** A tester of the operator's tools.

**Cause.** `quarry_nodes` counted it as down, and also a stopped scheduler without a vote.

**Fix.** Those two count only while they are synced. The rule is unchanged, so copies of it are mended too.

**Cost.** None.

**Test.** `TestAStoppedDrainedNodeRaisesNoAlertAndIsNotUndrained`.
