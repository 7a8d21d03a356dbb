# Fans: builds share the compiles of a library

**Outcome.** Builds share one record, a *fan*, for each set of steps like the compiles of one library. A build that inherits a rebuild wants a fan's open steps as one *group*.

## The problem

The median build of Day differs from the one before in 140 nodes of 41,000, and yet visited them all. One that inherited a rebuild also looked up, wanted and was woken for each of 38,000 steps by itself, which took about 330 ms. The profile was flat, and nearly all of it was misses of the processor's cache: a step's path went through about twenty tables and objects.

## Options

| option | verdict |
| --- | --- |
| One graph of shared nodes for all builds | Not built. Builds differ in their rules of quarantine, their images, the entries that they distrust, and their failures. A shared node would need a key for all of those, and a restart or a cancellation would have to take a build out of nodes that others use. |
| Copy an earlier build's cells, and walk only what has changed | Not built. It needs reverse edges, and is wrong about which steps are needed once an edit removes a dependency. It does nothing for open steps, which are the larger cost. |
| **Share what a walk would find, and let each build judge it** | Built. A fan lists its members' identities, and the pages and values on which those rest. A build checks these, and applies its own rules to each result. Whatever it cannot take goes to the usual walk. |

So a fan decides nothing that the walk would not. Queries use no fans, and the tests compare builds with queries, with builds that have no memo cache, and with the interpreter.

A group's members are not looked up in the trace, since another build is waiting for them. An entry may exist all the same, and be in quarantine for this build. So each answer is judged as a hit would be.
