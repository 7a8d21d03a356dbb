# An upgrade dropped a pinned report of an unreproducible step

**Found by.** A tester of the pins' fixes. No release had it.

**How it showed.** 0.8 had rerun such a step for its report, and that build was pinned. After the upgrade the report and its log were collected, and `pins` did not say `lost`.

**Cause.** The rule that [such a step takes nothing of another run](unreproducible-step-mixes-runs.md) also applied to builds that had already reported one.

**Fix.** A finished build from before protocol 9 keeps them. `TestOnlyABuildThatEndedUnderTheLastProtocolKeepsAnUnreproducibleStepsLaterReports` shows it.

**Cost.** Such a build goes on mixing two runs, as it did when it ended.
