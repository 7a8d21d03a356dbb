# The sixth version's wrong entries would have stayed in use

**How it showed.** The sixth version could record a result that depended on how its builder was started, or share one that held a piece of a path. A new format of the image puts most such entries out of use, but not those of a step with its own `root`, nor the records in a build directory of `quarry ninja`.

**Found by.** A review of those fixes.

**Cause.** Such identities hold only the image's stamp, whose behaviour was still 2.

**Fix.** `step.Behaviour` is 3. `version.Protocol` is 7, since [a leader and builders of different behaviours leave builds waiting](sixth-protocol.md).

**Other formats.** The store stays at version 5. These changed with the same release:

| format | change | what was stored before |
| --- | --- | --- |
| the protocol | [`SubmitResponse.lost`](marks-over-lost-sources.md) and [`Rot.since`](quarantine-under-wrong-clocks.md) are new. `HasResponse` gives [-2 for a copy that cannot be read](unread-only-copies.md). The leader [marks its errors for an unusable cache](questions-without-a-cache.md). | |
| the image, 3 | It has [the hard limit on the stack](builders-start.md), and [owners and access control lists](system-times-and-locks.md). Four more bytes of its stamp stand for the builder's limits. | Old builds keep their images and identities. |
| observations, 3 | They have [the last names of mounts](portable-part-of-a-path.md). | Formats 1 and 2 are still read. |
| `.quarry/state`, 5 | It has [more of a generated file than its bytes](generated-file-only-bytes.md), [the old bytes of replaced inputs](held-edge-misses-three-changes.md), and [the commands that may have left a file](file-from-ninjas-time-is-hidden.md). `lookRules` has each edge on the user's machine run once more. | Versions 1, 3 and 4 are still read. |
| `~/.cache/quarry/sources-1` | [A note is a link to a shared list](wait-replaces-sources.md), and each further checkout has its own, as `ID.1`. The version stays: the sixth reads such a note, though not those of further checkouts. | Old notes are still read. |
| the notes between a translated recipe's steps | They tell of [holes](translated-holes.md) and of [dates for compiles](translated-pasted-time.md). They need no version, since the program that writes and reads them is an input of those steps. | |

**Tests.** `TestAStepWithItsOwnRootIgnoresTheSystemButNotTheBehaviour`, `TestAnotherProtocolIsRefusedByName`, and `TestResumeWhatAReleaseStored` with the archive of b870d4f. `TestTheFifthVersionsStateKeepsItsLooksAndWrites` reads a `.quarry/state` of version 4. `behaviour-3.txt` equals `behaviour-2.txt`: its script looks at nothing that has changed.

**Cost.** The whole cluster must be stopped once, and every client replaced. Every step runs once more, and every ninja edge runs or is fetched once more. The time is that of a cold build, and is unmeasured.
