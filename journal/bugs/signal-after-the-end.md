# A signal for another process made a step run twice

**How it showed.** With all builders starved, 582 runs made 581 entries. No fault was struck, and no log named the step.

**Found by.** The check of the promises.

**Cause.** A builder knows a step's processes by the machine's ids, and learns from each fork that an id has a new owner. A starved builder reads those events late, and the kernel drops some.
A signal for the new owner of an id then looked like one for the step, though the step had long ended. Its success was doubted, and it ran again.

A script stopped a builder under a step of 3 s, used up the ids until its own child had one of the step's, and ended that child. The step ran twice in 4 of 4 tries.
That this was the path in the check's run is inferred: other tests were killing processes beside it, on a machine with 32,768 ids. Five more runs under starvation, with logging, repeated no step.

**Fix.** The supervisor says when the step had no process left, and a later signal does not count. The script's step then ran once in 3 of 3 tries.
A builder now also logs why it repeats a step or gives up one that has started, and the leader logs one that it takes from a full uplink.

**Wrong guesses.** A recall, since the builder had said that it could not reach the cache. But the leader recalls nothing from a builder that it knows to be starved.
And taking init's second change of name for the end: init makes that only if the step leaves processes behind, and the event can be lost too.

**Test.** `TestASignalForAnOldIDOfAStepThatHasEndedIsNotSuspect`.

**Cost.** One reading of the clock for each step, which is unmeasured.

**Left.** While a step still runs, such a signal cannot be told from a real one, so it is repeated: see [killed children](killed-children.md).
