# How a builder was started changed results

**How it showed.** Each of these builders had the image of a plain one, which was then served its result.

| the builder was started | the step | its result | a plain builder's |
| --- | --- | --- | --- |
| after `ulimit -s 8192` | a probe with `g++` on deep templates | `HAVE_IT=0` | `HAVE_IT=1` |
| under `setarch linux32` | `uname -m` | `i686` | `x86_64` |
| with a supplementary group | `id -G` | `1000 65534` | `1000` |

**Found by.** A tester of builders.

**Cause.** Steps inherited the hard limit on the stack, to which GCC raises its own, and the builder's personality and groups.

**Fix.** The hard limit on the stack is part of the image, in format 3. With the one on open files, it is also in the stamp that a step with its own `root` heeds.
A step's init resets the personality. Only a privileged builder could drop its groups, so the seccomp filter answers `getgroups` with none. What those groups may read was [in the image already](system-times-and-locks.md).

**Tests.** `TestALowHardLimitIsAnotherImage` and `TestTheBuildersPersonalityAndGroupsReachNoStep` fail without the fix. `TestAStepWithItsOwnRootHeedsTheBuildersLimits` covers the stamp.
Builders on one machine now share a scan only if they have the same groups, which `TestAScanIsNotSharedWithABuilderOfOtherGroups` shows.

**Cost.** Builders with different hard limits on the stack share no results. Refusing all but an unlimited one would have stopped builders that the manual allowed. The stamp takes four more bytes of an image, which leaves 20 for the digest of the system. The time is not measured.

**Limits.** The kernel's version, the processors, the niceness and the limits on locked memory, queues, signals and locks are still the machine's. With those in the image few builders would share a result, so the manual lists them among what outputs should not depend on.
