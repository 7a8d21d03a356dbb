# A step's own signals were taken for intruders

**Superseded** by [counting signals by namespace](../guarded-builders.md#counting-signals), which follows no forks and loses no events.

**How it showed.** A step started threads that signalled it, while the builder's own process was paused for 0.7 s in every 2. The build failed with `builder_lost`, and blamed a signal from outside. A step that signals itself 180,000 times a second met that with no fault.

**Found by.** A tester of the fix for [killed children](killed-children.md).

**Cause.** The kernel drops events when a processor's ring is full. A sender whose fork was dropped belongs to no step, so it looked like a stranger.

**Fix.** Once a run has lost events, a signal from an unknown sender makes it only suspect: a success is repeated until one run is not suspect or two agree, and no fault is counted. Such a run also falls back on asking [whether its init was stopped](paused-steps.md), since the stop of the step may have been dropped. A ring is checked for loss after it has been read, since it can fill meanwhile.

**Test.** `TestAStrangerIsOnlySuspectOnceEventsWereLost` fails without the fix. Its events are scripted, since a flood of real ones would disturb every other test's builders. `TestWhatTheSupervisorSawCountsUnlessEverySenderIsKnown` covers the fallback on init, and `TestARingThatFillsWhileItIsReadHasLostEvents` the check for loss.

**Cost.** The tester's step now succeeds, but runs twice. In a run that lost events, a real signal from outside gets only the care of a builder without tracepoints: it is missed if it cuts two runs alike, or hits the third, and a step that fails of it may get no other try.
