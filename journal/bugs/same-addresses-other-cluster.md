# A cluster with the same addresses collected another's pinned content

**Found by** an auditor of the journal's limits, who read it there and then showed it.

**How it showed.** A second cluster was founded at the addresses of a stopped one, as for a rehearsal. Its cache node was started on the first one's directory by mistake. A retention time later, the first cluster's pinned file was gone.

**Cause.** Such a start looks like a change of key, so the node takes the directory. It then also forgot which ledgers the directory had served, which is the guard against a second ledger.

**Fix.** The list outlasts the key, since a real change of key keeps the ledger. The second cluster deletes nothing there, and `status` says why.

**A wrong guess.** That keeping the list was enough. A ledger that an operator has begun may take a directory over, and a rehearsal is most often a *restored* cluster, which counts as that. A real restore sets the list aside, so it needs no such right. The right now holds only under the key with which the directory's own ledger has last spoken.

**Cost.** One write of a small file after a change of key. If an operator changes the key *and* overrules the wait with an empty ledger, before any leader has spoken, the cache nodes keep the old content until they are emptied.

**Test.** `TestOnlyItsOwnLedgerHasADirectorysContentDeletedUnderAnotherKey`.
