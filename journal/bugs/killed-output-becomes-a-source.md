# A killed `-o` left half an output, which became a source

**Found by.** A tester of the connectors.

**How it showed.** After SIGHUP or SIGKILL, `out/.quarry-…` stayed for good, and a step with the input `./` saw it.

**Cause.** Only a deferred call removed the scratch directory.

**Fix.** Its writer holds a lock in it. Each writer first removes those beside it that nobody holds. Sealing and `put` pass over such names.

**Cost and limits.** A client of 0.8 holds no lock, so it fails if a later one writes to the same directory at that moment.

**Tests.** `TestNoCommandDestroysAFileInAHostilePlace`, `TestASweepKeepsAnEditThatAKilledWriterHadTakenAway`.
