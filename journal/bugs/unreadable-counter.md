# An unreadable counter passed for zero

**How it showed.** With a counter of kills for memory whose file could not be read, as after its cgroup was removed, no run was void. That was shown in a test, and not on a cluster.

**Found by.** A review of the design.

**Cause.** The error of the read was dropped. The count of refused forks, and that of the machine's threads, had the same flaw.

**Fix.** An unknown count voids the run, and the builder opens its counters again for the next.

**Test.** `TestAnUnreadableCounterVoidsOneRunAndIsOpenedAgain`.

**Cost.** A builder that can read neither its cgroup's count nor `/proc/vmstat` hands every step back, and says why.
