# 0.8's client could not back up an upgraded cluster

**How it showed.** After the first rerun under protocol 9, 0.8's `cluster backup` called its file damaged, and wrote nothing.

**Found by.** A tester of the operator's tools.

**Cause.** The client verifies each row's kind, and later runs have a new one.

**Fix.** In a backup, such a row's key follows that of the protocol, which 0.8 passes. It still cannot restore the file, since the protocol is too new.

**Cost.** 10 bytes for each such row.

**Test.** `TestTheLastReleasesClientBacksUpAnUpgradedCluster`.
