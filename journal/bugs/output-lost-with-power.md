# A loss of power took `-o` back to the earlier output

**Found by.** A tester of the core.

**How it showed.** Power failed within seconds of exit 0, and the output had the last build's bytes.

**Cause.** Files were synced, and no directory. The test synced the directory itself.

**Fix.** Each directory that is made or changed is synced.

**Cost and limits.** One more sync for each directory of an output.

**Tests.** `TestWhatACommandHasWrittenSurvivesALossOfPower`.
