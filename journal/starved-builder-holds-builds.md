# A starved builder holds builds for minutes

This is open.

**How it shows.** One builder of three got almost no processor time for 30 s, seven times with hardly a gap. Builds that take 5 s took 91 to 148 s. All succeeded, and no step ran twice.

**Found by.** The check of the promises, which expects a build to end within 90 s.

**Cause.** A builder [keeps its steps](starved-builders.md) while it speaks at least every 40 s. They then run at its pace, up to their `timeout`, and every build that shares one waits.

**What was mended.** Each word between two stalls made it as good a choice for new steps as any other builder. Now it gets work last until it has spoken for 10 s without a stall, which `TestAStarvedBuilderGetsWorkLastUntilItHasRecovered` shows. It still gets steps when the others are full.
The cost is that one stall of 1.5 s puts a builder last for 10 s. The gain was not measured.

**Why the rest stays.** A started step can end sooner only by running again elsewhere. Without a fault it must run once, and want of a processor is no fault. The build does end, as promised. So one of the two would have to give way, and waiting costs only time.

**Test.** `TestABuildDoesNotWaitForMinutesOnAStarvedBuilder`.
