# On 400 and 1,000 machines

These runs used virtual machines 2 to 3 ms apart. Their traffic goes through tunnels that use their own cores, and their processors differ by up to
a factor of two. Fake steps sleep, so a builder of one core was given 32 or 64 slots. All clients of a run shared one machine of 8 cores.
Each figure is one run, and passed its gates unless it says otherwise.

## More builders

`load trivial`, timed over the whole command, with 3 schedulers of 8 cores and 12 cache nodes.

| builders | commit | steps | steps a second |
| --- | --- | --- | --- |
| 4 of 4 cores | 26fcea2 | 20,000 | 4,747; 4,835 |
| 12 of 4 cores | 26fcea2 | 40,000 | 10,790; 10,860 |
| 32 of 4 cores | 26fcea2 | 40,000 | 18,786; 19,605 |
| 400 of 1 core | shortly before 836d7ae | 40,000 | 12,766; 14,435 |
| 981, all but one of 1 core | 98074b6 | 100,000 | 14,161 |

In the last run the cluster took 3.4 s of the 7.1, which is 29,000 steps a second on 3 of the leader's 8 cores. The rest passed before the build was accepted or
after it ended, and the client used 5 s of CPU. The build's own evaluation took 2.0 s.

## More cache nodes

768 steps each write 4 MiB at once, and 768 others read them, on 32 builders. Cache nodes have 2 cores. The figures are MB/s.

| cache nodes | write, at first | read | write, with one spare | read |
| --- | --- | --- | --- | --- |
| 3 | 243 | 402 | 195; 380 | 696; 780 |
| 6 | 271 | 494 | 380; 415 | 887; 1,578 |
| 12 | 202; 317; 422 | 361; 406; 577 | 817; 792 | 1,971; 2,518 |

At first more nodes carried no more. I suspected the tunnels, but `du` showed that each of 6 nodes held every blob. A slow node gave way to the next in line,
and when all were busy all were slow. Three nodes cannot show this, since each owns everything. Now one slow node gives way for each blob, and
each of 12 nodes held 1,598 MiB, where three exact copies are 1,536. The right-hand columns include the other changes up to 0b2b3ad, and none after it.

## 400 builders

3 schedulers of 8 cores, 12 cache nodes of 4, and 25,600 slots. Builds have 40,000 steps with their real durations and a source tree of 300 MB. Outputs are × 0.2, to fit the disks.
Except in the hog, one more builder of 8 cores took the configures. The hog ran at f1e3fc9, and the others at 448d503.

| workload | added p50 | p99 | max | verdict |
| --- | --- | --- | --- | --- |
| Day, 1,000 builds at 4 a second: the 119 small builds | 1.30 s | 3.00 s | 10.1 s | misses 1 s and 2 s |
| Day: all builds | 1.96 s | 4.37 s | 10.1 s | the 881 larger ones took at most 1.13 × their floor + 2 s |
| Hog: 40 small builds | 2.72 s | 5.11 s | 5.11 s | misses |
| Day with the leader, a cache node and 40 builders killed 25 s apart, 400 builds | 16.3 s | 40.2 s | 49.3 s | none failed, but misses 5 s |
| Warm storm of 200, durations × 0.02, sources × 0.1 | 44.2 s | 73.9 s | 74.1 s | misses 20 s |

Day ran 1,157,370 steps, each once. The leader used 2.0 to 2.7 cores and at most 3.7 GiB, and the cache nodes half of their cores. Of the median build's added wait, 0.46 s
passed outside the leader's time for it, and 0.18 s was evaluation. Staging took 108 ms for the average step. Few builds count as small, because
at real durations most start while a rebuild of the trunk is open.

**The worst figures have one cause: configures gather on one builder, however few its cores** ([placement.md](placement.md)).
In the hog they queued on a builder of one core. In Day's slowest build, configure went to a cold one.
After the failover the election took 0.5 s, and builds in flight spent about 2 s in evaluation. But the new leader ranked the warm builders in another order, and sent
configures to a one-core builder, where they took 10 to 30 s. That hid whatever the other two faults cost. The storm's slow builds spent 13 to 23 s sealing, which has the same look.
Choosing the warm builder with the fewest such steps running is the obvious cure, and was not tried in these runs.

The cold storm has no figure. Its outputs were right, but the status counted 33,643 executions for 41,740 new steps. Both storms ran while 583 machines were joining
the network, and the status counts only builders that are up. The shortfall is about two builders' totals, but that was not confirmed.

## 1,000 machines

The same schedulers and cache nodes, with 981 builders and 31,488 slots, at 98074b6. The network had a fault of its own throughout: about 500 builders could not reach one cache node.

| workload, at the sizes above | |
| --- | --- |
| one cold build | 51.5 s, for a critical path of 39.6 s |
| Day, only 100 builds at 4 a second: the 96 small builds | added p50 2.14 s, p99 and max 4.37 s, which misses |
| Day: the 4 larger builds | at most 1.09 × their floor + 2 s |

All 88,382 steps ran once. The leader used 1.3 cores and 1.1 GiB. The miss was not traced. Staging is the suspect: it took 1.7 s for the average step of the cold build,
and a larger farm has colder builders. The load was not raised further, so what saturates first is not known.
