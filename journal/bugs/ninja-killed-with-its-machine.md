# A killed `quarry ninja` stayed `accepted`

**Found by** an audit of the manual and the journal. The command [tells the cluster of its end](../ninja-one-id.md), which a killed one cannot.

**Fix.** With its first round it starts a shell in a session of its own, which waits on a pipe. If that closes unannounced, the shell has the build end as `cancelled`. That costs one process.

**Open.** If the machine or the container goes too, nobody tells. A lease on clients would end the build, and was not built. The leader cannot tell that machine from one that is cut off or asleep, whose command goes on and succeeds. So a lease would call some successful builds `cancelled`, or else have to fail them.

**Tests.** `TestAKilledNinjaCommandEndsAsABuild`, and `TestANinjaCommandThatIsKilledWithItsMachineEndsAsABuild`, which is expected to fail.
