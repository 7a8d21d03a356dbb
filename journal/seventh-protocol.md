# The sixth version's wrong entries would have stayed in use

**How it showed.** The sixth version could record a result that depended on how its builder was started, or share one that held a piece of a path. A new format of the image puts most such entries out of use, but not those of a step with its own `root`, nor the records in a build directory of `quarry ninja`.

**Found by.** A review of those fixes.

**Cause.** Such identities hold only the image's stamp, whose behaviour was still 2.

**Fix.** `step.Behaviour` is 3. `version.Protocol` is 7, since [a leader and builders of different behaviours leave builds waiting](sixth-protocol.md).

**Other formats.** The image and the observations are at format 3, and observations of formats 1 and 2 are still read. The store stays at version 5.

**Tests.** `TestAStepWithItsOwnRootIgnoresTheSystemButNotTheBehaviour`, `TestAnotherProtocolIsRefusedByName`, and `TestResumeWhatAReleaseStored` with the archive of b870d4f. `behaviour-3.txt` equals `behaviour-2.txt`: its script looks at nothing that has changed.

**Cost.** The whole cluster must be stopped once, and every client replaced. Every step runs once more, and every ninja edge runs or is fetched once more.
