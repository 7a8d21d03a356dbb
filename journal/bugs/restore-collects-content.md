# A restore had pinned content collected

**How it showed.** A pinned file was deleted soon after a restore: with a cache directory older than the backup, with one that came a retention time late, and with another cluster's backup. Also, `restore --data` with a mistyped path made an empty directory, and exited with 0.

**Found by.** A tester of the operator's tools.

**Cause.** The ledger's horizon rests on stamps that renewals have put on the cluster's disks. These directories never got them.

**Fix.** A restore leaves `.quarry-restored` (version 1) in a cache node's directory. The node notes there the period that a leader first tells it, and deletes by no horizon until one has passed that period. That takes a retention time and a renewal of every pin, and needs no clock.
A restore refuses a cache node's directory that is absent, or has served only other clusters. The note lists the earlier ones, so a second try with the right backup passes.

**Rejected.** Holding the horizon back in the restored ledger, which does nothing for a directory that comes late.

**Cost.** Such a node frees no expired content for a retention time, even if it is full. Release 0.8 ignores the note. A backup and a directory from different signing keys can be refused, and the message says how to go on.

**Tests.** `TestARestoredDirectoryIsCollectedOnlyOnceTheHorizonHasPassedItsArrival` and `TestARestoreTakesOnlyContentThatGoesWithItsBackup`.
