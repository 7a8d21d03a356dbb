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

## From the shard to the dispatcher

A group is one immutable object, which each part knows again by its address. The shard holds its tasks once. The owner finds their cells once. A stream carries it once, and then a number and a mask for each build. In the dispatcher, the first build to want a member gets a waiter as before, and later ones only a bit.

The plan was pages of 64 tasks, numbered as they come. Those would fill better, since a library's 30 compiles are divided among all cells. But each build would have to find the page and the bit of each step, and it is just those look-ups that cost.

Twenty places in the dispatcher read a task's waiters. Those on every step's way now go through the masks too. All others first turn a task's heirs into waiters, so failures, parking, new images and other sizes of memory have the code that they had. A test plays random histories with single wants and with groups, and demands the same leases, answers and counts. It found two differences: a share that was opened too early, and a lease whose owner was not replaced.

Storing a timeline cost 4 µs a want, more than all else together. A build that inherits over 4,096 steps now stores the spans of its own steps, and of the first 64 and the last 2,048 to end.

## Figures

These figures are of the first fans. [Later ones](ordinary-evaluations.md) cost half as much.

| Go benchmark | machine | before | after |
| --- | --- | --- | --- |
| `ColdCrowd`: the evaluator's time for a want, µs | 32 cores, three runs in turn | 2.5 to 3.4 | 1.1 to 1.8 |
| `AllHits`, ms, over only three builds, of which one makes the fans | the same | 16 to 24 | 18 to 24 |
| `Edits/120`, ms, likewise | the same | 23 to 35 | 38 to 44: **slower** |
| `Edits/1200`, ms, likewise | the same | 46 to 75 | 65 to 76 |
| `AllHits`, ms, over many builds | 4 busy cores | 18.5 to 21 | 11 |
| `Edits/3`, ms, over many builds | 4 busy cores | 24 to 29 | 15.6 |
| `InheritedRebuild`: the dispatcher's time for a want to join, µs | 4 busy cores | 0.85 | 0.34 to 0.43 |

So a fan pays only once it is used several times. With its answer, one more want costs the dispatcher about 0.6 µs, and the target of 0.3 is **missed**. On the busy cores, with stand-ins for builders and clients, 35 evaluations during a rebuild took 141 ms of CPU each. That includes the rebuild's first builds, and an heir's part is estimated at 100 ms.

## What did not work, or is not built

- **Fans with gaps.** At first a fan could leave out the members that an edit had changed. Such a fan cannot be kept, and making one for a single use cost a build with 1,200 scattered edits 12% more than the walk. Now that library is walked.
- **One look at all waiters slipped onto the usual way**, where a success clears a record of delays. It turned every heir into a waiter just before the end, and groups gained nothing until a profile showed it.
- **Results with three outputs were never taken from a fan**, since those are kept apart. Only the tests' coverage showed that.
- **Skipping hints for a step whose inputs were light last time** lost those of a link whose one input is a merged directory. Now only steps that take nothing but files are skipped.
- **Hearing of a group only when it has ended** would spare most of what an answer costs. It is not built: libraries all end near the end of a rebuild, so progress and hints would stand still until then.

## One more want

`BenchmarkInheritedRebuild` runs one rebuild for 1 build and for 31, in groups. The difference, over 30, is the whole cost of one more want: joining, its turns, and its answer. These figures are from four cores of a busy machine, two runs each.

| change | ns |
| --- | --- |
| without the chain, and the walk over all builds that forgot their delays | 586; 539 |
| The heirs of a group share one list of claims | 419; 439 |
| Each build's list of answers begins at its last length | 399; 459: not kept |

On those cores the target of 0.3 µs was missed. On a quiet machine of 32 cores (AMD EPYC), d49e7ff8 took 248, 285 and 285 ns, which **meets** it, though nothing on this path had changed. About 90 ns of the cost is each heir's heap of claims, in which every start by another heir leaves a spent one. Comparing without a branch gained nothing there, so the time probably goes to cache misses.

A stream already carries each answer once in a message, with a number for each build. In profiles of a farm at 15 builds a second, encoding answers was 1.2% of a host's CPU, and its cells' loops were 18%, with no part above a tenth of that. So answers by the group were not built.
