# A killed `quarry ninja` stayed `accepted`

**Found by** an audit of the manual and the journal. The command [tells the cluster of its end](../ninja-one-id.md), which a killed one cannot.

**Fix.** With its first round it starts a shell in a session of its own, which waits on a pipe. If that closes unannounced, the shell has the build end as `cancelled`. That costs one process.

If the machine or the container goes too, or the cluster is out of reach, the end stays in `.quarry/untold`. The next command in that directory holds its lock, and tells it.

**Limit.** If none comes, the build stays `accepted` until it is collected. The leader sees the same silence from a dead machine as from one that is cut off or asleep, whose command goes on and succeeds. So any lease would call some successful builds `cancelled`, or else have to fail them.

**Tests.** `TestAKilledNinjaCommandEndsAsABuild`, `TestTheNextNinjaCommandEndsOneThatWasKilledWithItsMachine`, and `TestANinjaCommandThatIsKilledWithItsMachineEndsAsABuild`, which is expected to fail.
