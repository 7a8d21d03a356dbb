# A new signing key was refused after a drain

**How it showed.** A cache node was drained and put back with `undrain`, so the cluster had its first members. After a change of key, each scheduler exited: its directory "is of another cluster, and members have changed". Nothing was lost, but the operator had to restore a backup.

**Found by.** A tester of the operator's tools.

**Cause.** A drain is a revision of the list of members, and the new files have revision 0. `Store.CheckOrigin` refuses another key's directory with any later revision, since every node takes the highest revision that it hears of.

**Fix.** A scheduler on another key's directory passes over the list that was in force there, if that has the founding members again. It then starts at revision 0, and has nothing to pass on.
The ledger still holds the list as decided. So if that ledger is founded anew, its leader brings the list into force as it would any decided one, and revisions go on from there. A stray disk is given up before that, list and all.

The step from revision 0 to that list is safe if their majorities overlap. So the voters must be the same, and the witnesses may differ by one.

**A wrong guess.** That `undrain` restores the witnesses. It returns first, and the leader adds the witness a moment later, so a rule of equal lists failed the test.

**What failed.** Deleting the list at the start. A second reader gave only the schedulers their new files, and then the old ones again. They had lost a list that the cache nodes knew of, and waited for an overrule, where the last release had gone on.
The list is now deleted only when the disk is trusted under the new key.

**Rejected.** Taking the directory with its list: after a restore at the same addresses, a scheduler that is started on its old directory would replace the new cluster's list. Resetting the ledger's list at the founding: it needs a new fact, and a change to the model that Spin checks. That model has no change of key with a later list, so this fix rests on the argument above and the tests.

**Members that really differ.** `cluster init --members FILE` carries the present list into the new files, with its revision, so no directory has a later one to spread. The permit covers another key's disk at any revision. A cache node also takes its directory if the new file has the addresses that it last heard of.

**Tests.** `TestTheOldKeyIsTakenBackIfTheNewOneFoundedNothing`, `TestANewSigningKeyIsTakenAfterADrainWasUndone`, `TestANewKeyGoesOnFromAListThatHasTheFoundingMembers` and `TestAStrayDiskSpreadsNoListThoughThatHasTheFoundingMembers`.
For `--members`: `TestANewSigningKeyIsTakenWhileANodeIsDrained`, `TestANewSigningKeyIsTakenAfterARemoval` and `TestANewKeyTakesOverAnyListOfMembers`.
