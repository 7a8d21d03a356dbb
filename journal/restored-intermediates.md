# Open: a restored build leaves its earlier outputs in the old cluster's folders

**How it shows.** A build is unfinished at a backup, and ends in a cluster that was restored on the same bucket. Its outputs are copied to the new cluster's folders, but not the files that its steps had made before the backup. If the old cluster goes on, it may collect those before the new one forgets the build. A build that needs one again reruns its step.

**Cause.** A build does not stamp what was recorded after its acceptance, since the step's receipts did that. Nothing tells it that those were another cluster's.

**What would fix it.** The ledger would note the index of a restore, and a build from before it would stamp all that it uses, in period 0 too. `TestARestoredClusterCopiesWhatAnUnfinishedBuildHadMade` shows the bug.
