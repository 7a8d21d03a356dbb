# A key that starts a new build

**The problem.** The manual told CI to give `--key "$COMMIT"`. A retried job then got the old failure back for the whole retention time, so one flaky test blocked that commit. A build's id is the hash of its user and its key, and so a key could have only one build.

| option | outcome |
| --- | --- |
| Reopen the failed build | Rejected. A client has been told its result, and a result never changes. |
| The client counts: it tries the key with 1, 2, 3 appended | Rejected. The first build is forgotten first, and the count then starts again below a build that is still kept. Each try is also a round trip. |
| The failed build's record names its successor | Rejected, for the same reason: that record goes first. |
| **A row for the key, which names its present build** | Chosen. It is written only when a build is replaced, and deleted once that and the key's first build are [both forgotten](bugs/key-goes-back.md). |

The ledger decides, so two jobs that are retried at once share one new build.

A client repeats a submission whose answer it has missed. With a plain flag, that repeat would replace the command's own build if that had failed meanwhile. So the flag is a random number, which the build's record keeps, and a new build's id is made from it.

A backup holds the rows. A client of 0.9 verifies the backup that it fetches, and would refuse a row of an unknown kind, so the mark for later kinds stands twice before these.

A leader of 0.9 does not know the field, and gives the old failure. A later leader refuses `--again` until the upgrade has ended.
