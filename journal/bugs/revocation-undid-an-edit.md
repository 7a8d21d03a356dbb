# A revocation and a change of members could undo each other in `authority.json`

**How it showed.** `cluster revoke` and `cluster revoked` note revocations in the cluster's definition. Beside a command that put new members there, one of the two changes could be lost.
Files that were issued afterwards then had the old members, or a credential that was already void.

**Found by.** A review of the lock that the other writers take.

**Cause.** These two commands read and replaced the file without that lock.

**Fix.** They take it, and read the file again.

**Test.** `TestARevocationAndAnotherEditOfTheDefinitionKeepEachOthersChange`.

**Cost.** They wait up to a minute for another writer.
