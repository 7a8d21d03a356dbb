# A failover forgot the stops of a step that was in line

**How it showed.** A `batch` step was stopped to make room more than twice. On two slots, five `normal` builds in turn each stopped one of two steps, with the leader killed after each stop. No result was wrong.

**Cause.** The count of stops travelled in the lease, and a step that is in line has none.

| option | |
| --- | --- |
| Never stop a step of a build that was inherited. | Needs no state. But one failover would shield every nightly build for hours. |
| Leave the stopped run's report unacknowledged, so that its builder repeats it. | Forgets when the builder goes with the leader, as in the loss of a zone. |
| Propose the count along with the stop. | Forgets if the leader dies within that commit. |
| **Record the count, and then stop.** | Exact. The new step is still leased at once, so its builder has one process too many for a commit longer. |

**Cure.** The last of those. A second fact removes the count when the step ends, and the lease's field is gone. A leader that dies between the record and the stop leaves a count that is one too high, which the promise allows.

**Tests.** `TestAStepThatIsInLineAtAFailoverIsStoppedAtMostTwice` and `TestAStopIsRecordedBeforeItIsMadeAndForgottenWithItsStep`.
