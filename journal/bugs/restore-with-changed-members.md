# A restore into files from `init --members` got no leader

**How it showed.** The members had changed once, and the new cluster's files came from `cluster init --members`. Each `restore` exited with 0, and then the schedulers waited for a disk to come back.

**Found by.** A tester of upgrades.

**Cause.** `--members` is for a change of key, and keeps the list's revision. A restored disk founds a ledger only at revision 0.

**Fix.** `cluster restore` refuses such a scheduler's file before it writes anything, and says how to write the files.

**Cost.** The operator lists the addresses and zones again.

**Test.** `TestARestoreRefusesAListOfMembersThatHasChanged`.
