# A kill was taken for the sweep, and the sweep for a kill

**How it showed.** On a busy builder that was not root, `exec sort -o out <(gen)` recorded a cut output in 6 of 48 steps whose `gen` was killed from outside. And 40 steps that killed nothing, but left three waiting shells behind, ran 62 times.

**Found by.** A tester of [the fix for killed children](killed-children.md).

**Cause.** When a step ends, its init kills what is left. It took all that it reaped afterwards for its own victims, and no others. But a process closes its pipes before it can be reaped, and a dying parent may reap its child.

**Fix.** Init waits before the sweep, until the supervisor has read from each process's `stat` whether a signal is ending it already. Deaths after that do not count.
The proc connector excuses every SIGKILL after the sweep has begun, and so had the first race. This look needs no pidfd, and covers such a builder too, unless [the victim is reaped before the kernel tells of it](killed-children.md#still-open).

**Tests.** A new case in each of `TestAKillIsSuspectWithoutPrivileges` and `TestOrdinaryDeathsAreNotSuspectWithoutPrivileges` fails without the fix.

**Cost.** A step that leaves processes behind waits for one exchange with the supervisor, and they live that much longer. It is unmeasured.
