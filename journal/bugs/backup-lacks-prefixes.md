# A restore failed an accepted build that had yet to fetch

**Found by** a tester of the operator's tools.

**How it showed.** A build was waiting for a slow download when the backup was made. In the restored cluster it failed at once with `fetch_failed`, even under `quarry up --restore --fetch-from`.

**Cause.** A backup lacked the allowed prefixes, as the manual said. A restored cluster takes up its builds as soon as it has a leader, so nobody could allow them in time.

**Fix.** The backup holds that row.

**A wrong guess.** That the mark for new kinds of row would serve again. A client of 0.10 takes that mark off, however often it stands there, and then refuses the kind. So there is a new mark, which that client takes for a part of the protocol's key. The old mark is now only read.

**A second.** That 0.10 cannot restore such a backup. In the midst of an upgrade it can, and it stores the marked row as it is. A tester of the fix showed that a later backup then carried that row along, and a restore allowed prefixes that had been gone. A backup now copies the protocol's row alone (`TestARowThatTheLastReleaseTookForAnotherComesBackInNoBackup`).

**Cost.** None. A backup that 0.10 made still lacks the list.

**Tests.** `TestARestoredLedgerAllowsTheSamePrefixes`, and `TestTheLastReleasesClientBacksUpAnUpgradedCluster` with the real client of 0.10.
