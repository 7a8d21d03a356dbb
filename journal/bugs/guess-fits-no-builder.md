# A step with large inputs waited for ever beside idle builders

**How it showed.** The builder with most memory had too small a disk for a step, whose guessed memory was more than the others had. It was neither run nor failed. 0.8 built it.

**Found by.** A tester of the core.

**Cause.** When disks became part of a step's size, the guess was still cut down by slots alone. So the step asked for one builder's memory and another's disk.

**Fix.** The guess goes by the builders that hold all of the step's need.

**Cost.** None.

**Test.** `TestAGuessOfMemoryIsCutDownToABuilderWithEnoughDisk`.
