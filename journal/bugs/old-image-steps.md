# Steps for an old image ran on

**How it showed.** A build moved to another image for its one wide step. Its 60 steps for the old image all ran too: 121 runs for 61 steps.

**Found by.** A tester of changing images.

**Cause.** A restart withdrew only the build's parked wants.

**The fix.** It withdraws the queued and running ones too. Steps that another build needs go on.

**Test.** `TestARestartStopsTheOldImagesStepsThatNoOtherBuildNeeds`. With real processes there are now 70 runs, of which 9 began before the move.

**Cost.** A build that later returns to the old image finds fewer hits there.
