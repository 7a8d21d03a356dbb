# The first step on a slow builder

**How it showed.** A builder that had just become slow could get a build's generator, since no builder had [shown its speed](../stragglers.md#the-floor) to that build yet.
With fewer than three earlier runs the step got no backup, and its build waited for the whole slow run.

**Fix.** One overdue run is weak evidence, since an edit or a cold cache explains it as well. So fewer likes now mean more patience, in place of no backup: five times the longest with one like, four with two, and three from then on.
And a step that matters keeps off a builder whose process has never ended a run on time. A builder that turns slow while it runs can still cost a build that wait.

| not chosen | why |
| --- | --- |
| A backup at twice the time of a single like | Builds without any fault would run steps twice. Day's configure alone varies by a factor of 2.4. |
| A test step before each generator | It delays every build, and a builder can be slow in ways that no test of ours meets. |

**Tests.** `TestALoneStepOnABuilderThatHasJustBecomeSlowGetsABackup` and `TestABuildsFirstStepAvoidsABuilderThatHasShownNothing`.
