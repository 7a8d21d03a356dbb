# Running a copy of hard links destroyed the original's ledger

**How it showed.** An operator copied the directory of a stopped `quarry up --bucket` with `cp -al`, and ran one build on the copy. The copy started with no overrule, although it shared the original's bucket.
The original then found all three of its ledgers damaged, and had no leader.

**Found by.** A test of a doubt about [the fix for copies](copy-collects-the-bucket.md).

**Cause.** A copy is told by its inode, which a hard link shares. And the ledger's watermark is written in place, so the copy raised the original's.
Such a copy of an operator's directory also kept a permit that worked after the original was spent.

**Fix.** A scheduler or cache node refuses a directory whose mark has another name and is older than the directory. The original's mark is younger than its directory, so it runs beside any snapshot.
Once the original is deleted, the copy has only been moved, and runs. Spending a permit voids the file under its other names too.

**Rejected.** Refusing every file with several names, which would stop the original. Recording the directory's inode, which needs a new format.

**Tests.** `TestACopyOfHardLinksIsNotRunAtTheOriginalsExpense` and `TestAPermitIsSpentUnderAllItsNames`.

**Cost.** A node whose files were once moved into a newer directory is refused while a copy of hard links exists. The guard needs a file system that keeps times of birth, and a mark, which the fifth version began to make.
A permit that its user may not write stays good under its other names.
