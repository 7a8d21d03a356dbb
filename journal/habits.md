# A generator waits only for what it read last time

**The problem.** A builder that lacked a tree of 40,000 files took 1.5 to 1.8 s of its one core before configure could start. Configure opens 800 of them. Unpacking, hashing and writing the rest take a second, so no tuning reaches the target of 0.5 s.

| option | outcome |
| --- | --- |
| Hold everything, as [before](views.md#fetching-ahead) | Never a second run. But 300 MB cross the network, and fill half of a small cache, for the 5 MB that are read. |
| Start at once, and fetch beside the step | Every read of a cold step can then wait behind a busy cache. One that waits a second must void the run, so load alone makes steps run twice. For the same reason the step that packs 330 MB still waits for all of it. |
| Remember on each builder what a command read | Tried earlier. The builder that needs it is the one that has never run the command. |
| **Pass that list through the leader, and fetch only it** | Chosen. A foreseen read never waits, so a generator that keeps its habit runs no risk. |

The list travels with the generator's sample, which is [renewed each hour, and outlasts a cell](lasting-samples.md). It comes from the FUSE server, which marks each inode that it has read. So a warm builder can give it too, though the kernel answers most of its reads.
Only generators have one, and only if their tree weighs 32 MiB and they read under a quarter of it. Without one, as in a first run, all is fetched as before.

**Nothing else is fetched,** unless 64 reads have had to wait. Fetching the rest in the background would halve the generator's share of a single core, for files that nobody opens.

One builder on one core of a busy machine, three cache nodes on loopback, and the load tool's configure without its sleep:

| | before | with a habit |
| --- | --- | --- |
| until it starts, ms | 1,770; 1,700 | 108; 117 |
| the builder's CPU, with its first seal of the recipe, ms | 2,549; 2,100 | 545; 579 |
| a warm builder's next commit starts after, ms | 8.1; 4.2 | 2.3; 2.5 |

A warm builder gains too, since it no longer fetches the sources that a commit has changed.

## What it costs

A generator that reads a file outside its habit, which its builder lacks, waits for the cache. If such waits [add up to a second](held-up-runs.md), the run is void, and the next holds everything.

Rereading that rule found two holes, which only damage could reach before. A step could give up on a read, by a limit of its own under a second, and end before the rule struck. Now a run's verdict waits for its reads (`TestARunThatGivesUpOnAStalledReadIsVoid`).
And a run that began during another's read could wait for the same page unseen. Now the read is given up after its second, and voids all who then show the file.
