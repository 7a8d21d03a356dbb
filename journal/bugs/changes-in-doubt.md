# Unsafe changes were not refused

**How it showed.** The only builder was drained without `--force`, just after a change of leader. A dead cache node could be undrained, and zones could be changed while one was down. Either of those can turn one loss into several.

**Found by.** A tester of changes to a running cluster.

**Cause.** A builder that has yet to meet the new leader has no platform, so it was nobody's last. The other two had no check.

**Fix.** `drain` and `remove` change nothing until that builder has come, or been given up. `undrain` and `set-zone` give a silent cache node 10 s, in case it has just been started, and then refuse.

**Cost.** A cluster with zones must start or remove any dead cache node before it changes them.

**Test.** `TestTheLastBuilderIsNotDrainedBeforeItMeetsANewLeader`, `TestAStoppedDrainedNodeRaisesNoAlertAndIsNotUndrained` and `TestNoZoneChangesWhileOneIsDown`.
