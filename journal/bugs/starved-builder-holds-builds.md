# A starved builder holds builds for minutes

**How it shows.** One builder of three got almost no processor time for 30 s, seven times with hardly a gap. Builds that take 5 s took 91 to 148 s. All succeeded, and no step ran twice.

**Found by.** The check of the promises, which expects a build to end within 90 s.

**Cause.** A builder [keeps its steps](starved-builders.md) while it speaks at least every 40 s. They then run at its pace, up to their `timeout`, and every build that shares one waits.

**What was mended.** Each word between two stalls made it as good a choice for new steps as any other builder. Now it gets work last until it has spoken for 10 s without a stall, which `TestAStarvedBuilderGetsWorkLastUntilItHasRecovered` shows.
The cost is that one stall of 1.5 s puts a builder last for 10 s. The gain was not measured.

**What was mended next.** It still got steps between two stalls, if the others were full, and each held its builds through the next stall.
Now it gets none until it has recovered, if its pool has as many sound builders as starved ones, and one of them is as large. So it holds only the steps that it had when it first stalled, unless [others wait too long](idle-builder-spared.md).
`TestAStarvedBuilderGetsNoStepsBetweenItsStallsWhileSoundOnesAreFull` shows it, and `TestAStarvedBuilderWorksOnWhereOthersCannotDoForIt` its bounds.

The cost is that one stall of 1.5 s idles a builder for 10 s. A script starved one builder of three five times, for 30 s each, under eight users.
The longest build took 36 s in place of 63, and the median 6 s in place of 4. That is one run each, on a busy machine.

**When all are starved.** The check also starves every builder for four spells in a row, 1.2 s apart. A builder then got 7 ms of processor a second, and used 30 when idle, so builds move only between the spells.
On a shared machine even those were lost. The builders had no [watches for their system files](unwatched-system-files.md), and other programs' writes overflowed fanotify's queue during a spell.
Each builder then had to look at all those files before it could report a step, which took 0.9 to 1.7 s. Before the second mend, the check failed once and passed once with one seed. After it, that seed passed once.
With another seed, 2 of 127 builds then took 97 and 98 s. Its spells starved all builders and one by turns, so none counted as sound in between. No run had builders with watches.

That look cannot be left out, since a lost event may have been a change of the system. A queue without a bound would let a stopped builder fill the kernel's memory.
And a builder that took back its priority or its processors would overrule whoever set them. None of the three was tried.

**What closed it.** A started step can end sooner only by running again elsewhere, so it now gets [one backup](../stragglers.md) on a sound builder with room. While all are starved, none does.

**Test.** `TestABuildDoesNotWaitForMinutesOnAStarvedBuilder`.
