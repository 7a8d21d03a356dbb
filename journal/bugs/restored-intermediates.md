# A restored build left its earlier outputs in the old cluster's folders

**How it showed.** A build is unfinished at a backup, and ends in a cluster that was restored on the same bucket. Its outputs were copied to the new cluster's folders, but not the files that its steps had made before the backup. If the old cluster went on, it could collect those before the new one forgot the build.

**Found by.** The work on [the calendar](calendar-catches-up.md), which left it open.

**Cause.** A build does not stamp what was recorded after its acceptance, since the step's receipts did that. Nothing told it that those were another cluster's. It also told the scheduler's memo that its period had begun at its own acceptance, so new builds of the same period trusted those receipts too.

**Fix.** A restore marks each unfinished build's record. Such a build stamps all that it uses, in period 0 too, and tells the memo nothing. `TestARestoredClusterCopiesWhatAnUnfinishedBuildHadMade` and `TestARestoredBuildMakesNoLaterOneTrustAnotherClustersReceipts` show it.

**Cost.** One new field in a build's record. A restored build stamps each step's files once more, and reruns every step whose outputs did not come along, even if nothing reads them. Not measured.

**Rejected.** Noting the index of the restore in the ledger: it would need a record of its own, and a way to each evaluator.
