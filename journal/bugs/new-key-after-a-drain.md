# A new signing key is refused after a drain

**How it shows.** A cache node is drained and put back with `undrain`, so the cluster has its first members. After a change of key, each scheduler exits: its directory "is of another cluster, and members have changed". Nothing is lost, but the operator must start the old files again for a backup, and restore that.

**Found by.** A tester of the operator's tools.

**Cause.** A drain is a revision of the list of members, and the new files have revision 0. `Store.CheckOrigin` refuses another key's directory with any later revision, since every node takes the highest revision that it hears of.

**Rejected, without a trial.** Taking the directory if its list has the members of the file. A scheduler cannot tell a new key from a slip: after a restore at the same addresses, one that is started on its old directory looks the same.
Its revision would then replace the new cluster's list, whatever has changed there since. Two lists could share a revision, and the ledger's majorities rest on that never happening.

**Left to try.** Have the founding under a new key reset the list to revision 0, in the ledger and at the witnesses, as a restore does. That needs a change to the model that Spin checks.

**Test.** `TestANewSigningKeyIsTakenAfterADrainWasUndone` is expected to fail.
