# Meeting a rebuild once

**The problem.** On separate machines, ten schedulers carried no more than five, and each burnt 2 to 4 cores at only 10 builds a second. We had taken the heirs of a rebuild for the cost. The profiles said otherwise: groups and their answers were a few percent. Identifying 40,000 steps, wanting each, and collecting that garbage were about half of a follower's CPU. That work was repeated in two ways.

- **On each scheduler.** A new build went to whoever had the fewest, so every scheduler met every rebuild.
- **In each build that came too early.** [Fans and groups](fans.md) exist only once the first build has wanted all their members, which takes up to a second. All that arrived meanwhile went the slow way too, and the higher the rate, the more of them.

## Runs

| option | why, or why not |
| --- | --- |
| Choose the evaluator by the rebuild | The leader assigns a build before its configure step has run, and knows nothing of it. |
| Fill one evaluator until it is busy | A build's load comes seconds after its assignment, so the leader would notice hundreds of builds too late. And one loss would repeat all evaluations. |
| **Runs of 100 builds** | Chosen. Builds that come together inherit the same rebuilds. With one in 50 commits, a run meets three, where each scheduler used to meet two. |

There are runs only while the leader is busy, since spreading keeps all memo caches warm for a failover. An evaluator keeps the next run too while it holds under 100 builds. While it has a line, the evaluator of the run before helps out. A build that sleeps between two batches of answers used to count as part of that line, so any scheduler with heirs looked busy. It no longer does.

## Trails

| option | why, or why not |
| --- | --- |
| One large identification at a time on each scheduler | A build would wait for a rebuild that is not its own. |
| A claim on each step | It costs the first build an allocation and a lock for each step. |
| **The first build marks one step in 64** | Chosen. A build that finds four marks waits until the first has wanted all, and then takes the groups. |

The follower's own changed steps and its generators have left by then, since they are [leads](leads.md). It waits for 3 s at most, and holds no marks meanwhile, so two builds never wait for each other.
