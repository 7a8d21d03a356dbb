# A step that is rerun after collection has no log

The log is still not kept. `steps` and `logs` now say so.

**How it shows.** A step prints something that differs from run to run. Its files are collected, and a later build reruns it. `quarry logs` then exits with 2. Every later hit has the same.
`steps --json` also listed a log that `cat` could not give.

**Found by.** A tester of retention.

**Cause.** The trace entry never changes, and names the first run's log. The rerun's is uploaded, but nothing records it.

**What is fixed.**

- `steps --json` asks the cache for the logs that it lists. For one that is gone it gives `"log_lost": true` and no digest. The client asks, so `quarry ninja`, which takes the same listing, pays nothing.
- The error of `logs` says that the first run's log is gone, and that a rerun's is not kept.
- When a rerun ended, `logs -f` went on in the first run's log with no note. If that run was on another builder, it said that the step had started again there. It now gives the note that a check gets. This was found by reading the code.

**Cost.** `steps --json` waits for the cache's answer, for 5 s at most. After that it lists every digest, and warns that some may be gone. With all three cache nodes paused it took 5.1 s, and otherwise 0.1 to 0.2 s, for one step. Large builds are not measured.

**What a full fix needs.** The ledger must keep a later log beside the entry, and builds that hit it must retain that one. That changes the store's format.
A check's rows for its reruns have no field for a log, and go when it succeeds. A note in the leader's memory would be lost at a failover, and no later build would retain the log that it names. Neither was built.

**Tests.** `TestStepsAndLogsSayThatACollectedLogIsGone` shows the fix. `TestAStepThatIsRerunAfterCollectionHasALog` is expected to fail.
