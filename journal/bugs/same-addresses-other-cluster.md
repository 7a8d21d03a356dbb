# A cluster with the same addresses collected another's pinned content

**Found by** an auditor of the journal's limits, who read it there and then showed it.

**How it showed.** A second cluster was founded at the addresses of a stopped one, as for a rehearsal. Its cache node was started on the first one's directory by mistake. A retention time later, the first cluster's pinned file was gone.

**Cause.** Such a start looks like a change of key, so the node takes the directory. It then also forgot which ledgers the directory had served, which is the guard against a second ledger.

**Fix.** The list outlasts the key, since a real change of key keeps the ledger. The second cluster deletes nothing there, and `status` says why.

**A restored cluster did the same.** A ledger that an operator has begun may take a directory over, and a restored one counted as that. It may now do so only under the key with which the directory's own ledger last spoke, as after an overrule. A restore always has another key, so it gets a directory only through `cluster restore --data`, which sets the list aside. Until then the node serves, deletes nothing, and `status` names that command. With a bucket nothing changes, since each key has its own folders.

**Why that was once undone.** `TestAnOldDirectoryThatMissedARestoreKeepsPinnedContent` failed with it: a real restore whose operator [forgets one directory](directory-misses-a-restore.md) looks just the same to the node, and the test had it go on collecting. No program can do both. Only the operator knows whether the original will return, and a disk that fills can be mended, so the node now asks.

**Rejected.** Collecting only what the newcomer has added. Its hits stamp the original's blobs too, so each blob would need a mark of its own. Refusing the directory: that would take a real restore's content away until somebody comes.

**Cost.** A forgotten directory is not collected until its operator acts. Nor is one whose key changes at the same stop at which an overrule begins an empty ledger. One more write of the list after a change of key.

**Limit.** A directory without the list, as when that is damaged, goes to the first ledger that speaks.

**Tests.** `TestOnlyItsOwnLedgerHasADirectorysContentDeletedUnderAnotherKey`, `TestARestoredRehearsalDeletesNothingInItsOriginalsDirectory` and `TestARestoredClusterCollectsItsOriginalsDirectoryOnlyOnceItIsGivenThat`. The test of the forgotten directory keeps all its assertions, on a directory without the list.
