# The fifth version's wrong entries stayed in use

**How it showed.** The fixes after the fifth version changed what steps see and which runs are recorded, and gave the image a new format. That spared a step with its own `root`, whose identity has only the image's stamp,
and the records of a build directory of `quarry ninja`. So a short copy or a cut transfer that the fifth version had recorded stayed a hit.
Also, the protocol was still 5, so the manual prescribed a restart in turn. That stopped at the first builder, whose new image kept it from ever being plainly `up`.

**Found by.** A review of the fixes, and a tester of upgrades.

**Cause.** Each fix avoided a new protocol. Together they added five fields and gave `BuilderMessage.running` a new meaning, and no test runs the two programs together.

**Fix.** `version.Protocol` is 6 and `step.Behaviour` is 2. The behaviour is now also in the hash of an edge that runs on the user's machine, since the same tracer observes it.
The manual says what a builder with a new image shows during a restart in turn.

**What failed.** Raising the behaviour alone. With one protocol, a leader of one behaviour and builders of the other left a build waiting, both ways.

**Other formats.** The ledger's records, provenance, observations and `.quarry/state` are unchanged. `.quarry/times-2` replaces `old-times-1`, which is migrated, and `quarry-rot-1.json` is new.
The notes between a translated recipe's steps have another shape, but need no version: the program that writes and reads them is an input of those steps.

**Tests.** `TestAStepWithItsOwnRootIgnoresTheSystemButNotTheBehaviour`, `TestOnlyAFinishedBuildKeepsTheImageOfAnotherBehaviour`, `TestAnotherProtocolIsRefusedByName`, and `TestResumeWhatAReleaseStored` with the archive of 044ef29. `TestTheFifthVersionsStateKeepsItsLooksAndWrites` reads a `.quarry/state` of that program.
I also upgraded a running cluster of 044ef29 by the changelog's steps. Its finished build and its trace read the same, and its unfinished build ran again to the end. A step with its own root and all edges of a CMake project ran once more. Without the new hash, the edge on this machine stayed up to date; no test of the suite shows that.
`behaviour-2.txt` equals `behaviour-1.txt`: its script looks at nothing that has changed.

**Cost.** The whole cluster must be stopped once, and every client replaced. Every step runs once more, and every ninja edge runs or is fetched once more. The time is that of a cold build, and is unmeasured.
