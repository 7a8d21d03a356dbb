# The first step on a slow builder

**Open.** A builder that has just become slow may get a build's generator, since no builder has [shown its speed](../stragglers.md#the-floor) to that build yet.
If it runs nothing else, one overdue run is all the evidence, and an edit or a cold cache explains that as well.

With three earlier runs the step gets its backup after three times the longest of them, and a second. With fewer it gets none, and its build waits for the whole slow run.

| cure | why not |
| --- | --- |
| A backup at twice the time of a single like | Builds without any fault would run steps twice. |
| A test step before each generator | It delays every build, and a builder can be slow in ways that no test of ours meets. |

`TestALoneStepOnABuilderThatHasJustBecomeSlowGetsABackup` shows it.
