# A failed build's pin is `lost` though nothing on its list is gone

Open. Found by the simulator, whose [rules for pins](../stricter-simulation.md) excuse it.

**How it shows.** A build passes a generator's hit whose recipe was collected before it began, and then fails. Its pin says `lost` from the start. The pin also leaves out the outputs of that recipe's steps, even those that the cache still has.

**Cause.** The scheduler still had the recipe in memory, so the build went on to its steps. A build that fails reruns nothing, so the recipe's bytes did not come back. A survey without that memory finds fewer steps than the build counted. Its list is partial, and that makes a pin `lost`.

**No fix has been tried.** Dropping the word would hide that the pin keeps less than the build used. The build could store the recipe again, or not pass one that is gone.

**Test.** `TestARecipeThatWasCollectedBeforeAFailedBuildMakesNoPinLost` is expected to fail. It passes if the recipe stays, or if the scheduler that remembers it makes the survey.
