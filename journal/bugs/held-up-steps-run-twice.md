# Open: a step that is held up with no fault runs twice

**Found by.** An audit of the promises, which had come to call such a wait a fault.

**How it shows.** A step waits a second for a busy cache or a starved builder, and runs again. Without faults, a step that succeeds should run once.

**Why it has no fix.** Take two steps that make the same calls, of which one reads the clock around a read, and writes "no" if that took a second. Reading the clock takes no system call, so the builder cannot tell them apart. It must repeat both, or [record the "no"](timed-out-probes.md) for ever. A right result comes first.
The waits could go only with copying each step's whole system and inputs beforehand, and with observing no step.

**How often.** Builders were put at niceness 19 on one core beside 8 or 24 busy loops, for 30 s at a time. Of 2,774 steps, 3 were held up. When each step that sleeps also read a system file under a limit of 5 s, 2,145 steps took 27 more runs, each after a hold-up, and no result was wrong.

The recorded check's starved builders took 7 runs too many for 4,583 entries. Their logs had 7 void runs, each of which had been seen to wait 1.0 to 5.2 s for a file. So none was needless.

**What has been closed.** On a farm, all such runs were links. Inputs like theirs are now [read before the start](../reading-ahead.md#before-every-link), which `TestALinkNeedsNothingOfAPausedBuilder` shows. What remains is a wait for the system's files, for a tree of sources, for a tracer or for the log.

**Which runs.** `quarry_builder_held_up_runs_total` counts them. The log has each with its step's identity, and how long it waited for what.

**Test.** `TestAStepThatOnlyWaitsForABusyBuilderRunsOnce` is marked.
