# An interrupted `up --restore` could not be repeated

**How it showed.** `up --restore` ended after it had restored one scheduler, or failed on a mistyped bucket. A repeat was refused, since a ledger was there. Plain `up` founded a cluster on whatever had been restored.

**Found by.** A tester of backups, by reading.

**Cause.** Nothing recorded that a restore had begun.

**Fix.** `restoring.json` names the backup's digest from the first change until the founding. While it is there, `up` takes only that backup, and restores the schedulers that still lack it. `TestAnInterruptedRestoreIsFinishedAndNotForgotten` shows it.

**Cost.** One more hash of the backup. Not measured.
