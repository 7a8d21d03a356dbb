# A test that failed by itself got silent runs

Found by an audit of the known issues, which had claimed that it has no fix.

**How it showed.** A test with one attempt hung under its own `timeout -s KILL`, or printed "No space left on device". It ran up to twice more, its first pass was recorded for ever, and nothing was called flaky.

**Cause.** `judge` took the exit codes of five signals, and some words in the log, for the machine's doing. It did so on a guarded builder too, which counts every signal from outside and measures every shortage. The dispatcher then repeated the step, and counted no attempt.
The words "cross-device link" earned a silent run in the same way.

**Fix.**

| what the builder has | the failed run |
| --- | --- |
| a signal or a pause from outside, or a kill for memory | is repeated, and is no attempt |
| nothing, and it is guarded | is the step's own |
| nothing but the step's exit or log, and it is unguarded; or "cannot fork" during a measured burst of forks | is repeated, and is a failed attempt that fails no build |

The third kind goes through the code of any failed attempt, so it has a number, a log and a row in the ledger, and its step shows in `flaky`. It reuses the report's flag `by_log_alone`, so no message changes.

**A wrong guess.** That a forgiven run could skip the note for inherited builds. Its count was then lost at a failover, which the second test of the dispatcher showed.

**Left.** An unguarded builder still repeats a step once, with copies, if its failure names `EXDEV` and its inputs are large. That happens inside the builder, and shows in no count. A run that outgrows its memory with files is ended by the builder, before it has a verdict, so its repeat is no attempt either.

**Cost.** On an unguarded builder, a step that somebody kills is now called flaky, and uses one of its own `attempts`. Its last try no longer gets a builder to itself, unless the kernel counted a kill for memory.

**Tests.** `TestAGuardedBuilderRunsAStepThatFailsByItselfOnce` and `TestAnUnguardedBuilderShowsTheRunsThatItRepeats`, which replace two tests that demanded three runs everywhere. `TestOnlyAKillThatItsBuilderSawIsNoAttempt`, `TestAnUnconfirmedKillFailsNoBuildThroughAFailover` and `TestAGuardedBuilderTakesNoStepsWordForARefusalOfItsOverlay`.
