# A step that was rerun after collection had no log

**How it showed.** A step prints something that differs from run to run. Its files are collected, and a later build reruns it. `quarry logs` then exited with 2, for that build and every later hit.
`steps --json` also listed a log that `cat` could not give.

**Found by.** A tester of retention.

**Cause.** The trace entry never changes, and names the first run's log. The rerun's was uploaded, but nothing recorded it.

**Fix.** When a rerun agrees and has printed something else, the ledger notes its log in a row beside the entry. `logs` and `steps` use that if the first is gone, and a build that finds a hit's log gone stamps the later one.
`steps --json` asks the cache for the logs that it lists, and gives `"log_lost": true` if neither is there. The client asks, for 5 s at most.

**Rejected.** Changing the entry's log: entries are shared in memory as immutable. A note in the leader's memory: it would be lost at a failover, and no later build would keep the log that it names.

**Cost.** A row for each entry whose rerun printed something else, in version 6 of the store, and one look-up for each line of `steps`. Not measured.

**Tests.** `TestAStepThatIsRerunAfterCollectionHasALog`, `TestStepsAndLogsGiveARerunsLogOrSayThatThereIsNone` and `TestAHitKeepsTheLogOfARerunInPlaceOfItsOwn`.
