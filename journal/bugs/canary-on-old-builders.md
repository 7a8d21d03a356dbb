# A canary passed on the old builders

**Found by.** A tester of the operator's tools.

**How it showed.** The one new builder died under the canary's step, or was too small for it. The build moved to the old builders and succeeded, so the runbook went on to upgrade them all.

**Cause.** `--canary` counted only at the acceptance. With no new builder connected, it did nothing even then.

**Fix.** A canary never moves to an earlier behaviour, and fails with `no_builder` instead. While no platform has a builder of the leader's release, it gets an image that nobody has, and so waits for the first. `TestACanaryRunsOnlyOnBuildersOfTheNewRelease` shows it.

**What would not do.** Demanding a new builder on every platform: the runbook upgrades one builder, and a trunk may use several platforms.

**What failed.** Such an early canary then waited on every platform, as a tester of this fix found. Once one has a new builder, the others now use their old ones: `TestAnEarlyCanaryUsesTheOldBuildersOfAPlatformThatGetsNoNewOne`.

**Cost.** None measurable.
