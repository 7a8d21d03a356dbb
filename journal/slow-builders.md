# Builders that are slow, or cut from the cache

## The problem

A builder that could reach the leader and no cache node held each step for 30 s, and showed as healthy. One such builder may add 5 s at most.
But a wrong verdict is dear too: without a fault, no step may run twice.

## Options

| option | verdict |
| --- | --- |
| Give up on the cache sooner | Not built. A short outage for everyone, or a paused holder of one blob, would use up a step's five attempts. |
| The builder declares itself sick | Not built. In an outage all would, and builds would end as `no_builder`. |
| The leader runs stragglers twice | Not built. It cannot tell a slow step from a slow builder. |
| **The builder says how it fares, and the leader ejects outliers** | Chosen. |

A slow transfer alone does not say whose fault it is. An empty request on the same connection does: a busy disk answers it at once, and a full link makes it queue.
Only the builder knows whether a process has started, so it chooses what to give back. A step that has not started costs nothing to move, and one that has must wait longer.

## Figures

Three builders in network namespaces, and a small build every 0.5 to 1 s for 19 s, on a machine with a load average of 130 to 210. The slowest build less a normal one, in seconds, for each run:

| one builder | first version | probes on demand, and a rest after a cut too | steps returned unasked |
| --- | --- | --- | --- |
| cannot send to the cache nodes | | 1.3, 1.5 | |
| receives 10 Mbit/s, with inputs of 2 MB | | | 1.5, 1.2 |
| receives 1 Mbit/s, with inputs of 2 MB | 5.1 | 5.7, 4.4 | 1.9, 2.0 |
| receives 300 kbit/s | | | 4.0, 4.1 |
| sends 1 Mbit/s | 5.4 | 4.4, 5.1 | 3.4, 3.0 |
| sends 300 kbit/s | 6.2 | **8.7, 6.3** | **5.5, 5.6** |
| loses 30% of its packets | | **8.1**, 3.3 | |

The last two rows miss the aim. At 300 kbit/s the builder's report itself waits in the link's queue, which holds about 1.8 s.
A builder that is short of processors is not noticed at all, once its steps have started.

With all cache nodes paused, a build ended as `cache_unavailable` after 96 s, as it did before, and no step ran twice.

## A full uplink

The hand-back cost two trips through the queue: the builder's verdict, and then its answer to the recall. Now the verdict says that uploads are slow, and the leader takes the steps without asking,
if they have run for under 4 s or have been storing for longer than they ran. The builder's own rule for that went.

Builds of six steps with outputs of 2 MB, every 0.6 s, while one builder of three sends 300 kbit/s. The slowest build less a normal one, in seconds, for each run:

| | a short queue | a queue of 1.8 s |
| --- | --- | --- |
| before, on busy cores | 6.6, 5.6 | 5.5, 5.8 |
| the leader takes only steps that are storing, on busy cores | 3.6, 4.9 | 5.4, 4.7 |
| **and young ones too**, on quiet cores | 4.4, 4.3 | **6.0**, 4.5 |

One run still missed. The verdict took 2.25 s, because a slow probe alone may be a busy cache's fault. But the kernel of the leader's machine acknowledges however busy that is.
So if a probe and a message to the leader have both waited for 0.5 s during an upload, and the leader's own messages still arrive, the uplink is full. That verdict came after 0.6 to 1.0 s.
Stopping the uploads was not built: the verdict would still be behind what is queued, and each connection's kernel buffer holds seconds more.

The same builds, with the disks in memory:

| the queue | before | after |
| --- | --- | --- |
| 0.5 s | 2.8, 2.8, 2.7, 2.5 | 3.0, 2.7, 1.1, 1.1 |
| 1.8 s | 3.8, 4.0, **5.6**, 4.0 | 3.2, 3.1, 2.4, 2.0; later 1.8, 1.9, 2.0, 3.6 |
| 7 s, where the leader acts on 4 s of silence | 3.8, 3.8, 3.8, 3.9 | 3.8, 3.8, 3.9, 3.9 |

The first version still said nothing for 1.5 s, because the megabytes that an upload reads into buffers counted as a fast link. Its three runs at once, on the shared disk, had builds of 11 to 12 s, which began seconds after the verdict.
I put that down to the disk, and did not trace it.

## Out of processes or watches

A step that cannot fork may fail, or worse, go on without the command. So a run counts as the builder's fault if its cgroups' `pids.events` rose meanwhile, whatever its exit code. On a running builder
whose limit was lifted after 2.5 s, such a step was handed back twice and then gave the right output. The kernel counts nothing for `pid_max` or a user's limit, so there a failed step that says that it could not fork
gets three tries, as a killed one does. A step that hides that failure is not noticed.

That trial also showed that the builder's test of its sandbox could never pass, so that every single fault dropped its cache. No test had called it.

A builder that got too few inotify watches for its system image exited. It now stays without an image, names the limit in `status`, and keeps trying.

## Wrong guesses

**That a cut needs no bound on how often a step is given back.** A full uplink looks like a cut, since the probe waits behind the outputs. On a farm where
every link is slow, the idle builder always looks sound, so a step could have gone round for ever. Now three times is the most.

**That inputs which barely arrive show a slow builder.** When 1,000 builders fetched one tool at once, about 100 said so of themselves, and a third of the fleet might be ejected.
Now only a probe that queues counts against the link, and the bound is the square root of the fleet. The table is from before that change.

**That the leader could always ask.** On a full downlink, the request to give steps back waits behind the inputs. So a first lease allows the builder to return it unasked.

## The thresholds

Each builder probes the cache nodes every second, and times its transfers and its disk.
After 1.5 s of trouble it tells the leader, and gets work only when the others are full. If other builders are well, it gets none, and gives steps back:

| trouble | steps that it gives back |
| --- | --- |
| Too few cache nodes answer to confirm a write, or its disk or sandbox does not answer | Those that have not started. After 3.5 s, all. |
| The cache is over 200 ms away, or inputs fill a link of under 32 MiB a second | Those that have not started. |
| Outputs fill a link of under 4 MiB a second | Also those whose outputs have taken over 2 s to store, and longer than the step ran. |

It then rests for 10 s, and twice as long each further time, up to 5 minutes. One step is given back in this way three times at most.

A slow builder stays at work if many are slow (over 3 of 10, or 31 of 1,000), which points to overload, or if no well one has as many slots.
While the cache is down for everyone, steps stay where they are. They fail with `cache_unavailable` after 30 s without progress.
