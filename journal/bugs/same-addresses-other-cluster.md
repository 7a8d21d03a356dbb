# A cluster with the same addresses collected another's pinned content

**Found by** an auditor of the journal's limits, who read it there and then showed it.

**How it showed.** A second cluster was founded at the addresses of a stopped one, as for a rehearsal. Its cache node was started on the first one's directory by mistake. A retention time later, the first cluster's pinned file was gone.

**Cause.** Such a start looks like a change of key, so the node takes the directory. It then also forgot which ledgers the directory had served, which is the guard against a second ledger.

**Fix.** The list outlasts the key, since a real change of key keeps the ledger. The second cluster deletes nothing there, and `status` says why.

**What is still open.** A ledger that an operator has begun may take a directory over, and a *restored* cluster counts as that. So a restored rehearsal at the same addresses, on its original's directory, still collects there after a retention time. It keeps the pins that its backup had.

**A fix that failed.** We first allowed that only under the key with which the directory's own ledger had last spoken. `TestAnOldDirectoryThatMissedARestoreKeepsPinnedContent` then failed: a real restore whose operator [forgets one directory](directory-misses-a-restore.md) looks just the same to the node, and must go on collecting. Only the operator knows whether the original will return, so a fix must ask: the node could refuse such a directory until `cluster restore --data` has been run on it.

**Cost.** None.

**Tests.** `TestOnlyItsOwnLedgerHasADirectorysContentDeletedUnderAnotherKey`. `TestARestoredRehearsalDeletesNothingInItsOriginalsDirectory` is marked.
