# A recorded step ran again

**How it showed.** A want waited for room on the leader. Meanwhile another build ran its step, and so many results followed that the entry left the leader's memory. The step then ran again, and its failure failed a build.

**Cause.** The dispatcher asked only the hot set whether a step had been recorded since the evaluator looked. The same mistake was in four more places: a guessed step that had waited in line, an adopted lease, a gateway's action, and the choice of whether a result names its origin. The evaluator's own use of the hot set is sound, since a miss there is followed by a full look-up.

| cure | verdict |
| --- | --- |
| Read the disk for every new task. | Right, but it puts a read on the leader's loop for each step. |
| Take the build's acceptance as the time of absence. | It needs no new field, but every build that outlives the hot set, 15 to 30 s at the peak, would read the disk. |
| Have the shard look again before it sends a want. | The want can still be delayed on its way, and a shard of 0.9 would not do it. |
| Each want carries the ledger index at which it was absent. | Chosen. It also holds for a dispatcher on another scheduler. |

**Fix.** The hot set knows the index after which it has every entry. `State.LookupSince` trusts a miss only if the want's index is later, and otherwise reads the disk. The dispatcher has no other way to ask about the trace. A want of release 0.9, or one that is stated again to a new leader, has the index 0. If the disk cannot be read, the want gets an empty answer, and is made again.

**Tests.** `TestAWantThatWasHeldBackIsAnsweredWithAnEntryThatHasLeftTheMemory`. In two runs of three, the simulator's hot set holds 2 or 8 entries, and a new rule forbids a first run of a recorded step.
