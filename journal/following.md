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

There are runs only while the leader is busy, since spreading keeps all memo caches warm for a failover. An evaluator keeps the next run too, unless it holds far more builds than another. While it has a line, the evaluator of the run before helps out. A build that sleeps between two batches of answers used to count as part of that line, so any scheduler with heirs looked busy. It no longer does.

## Trails

| option | why, or why not |
| --- | --- |
| One large identification at a time on each scheduler | A build would wait for a rebuild that is not its own. |
| A claim on each step | It costs the first build an allocation and a lock for each step. |
| **The first build marks one step in 64** | Chosen. A build that finds four marks waits until the first has wanted all, and then takes the groups. |

The follower's own changed steps and its generators have left by then, since they are [leads](leads.md). It waits for 3 s at most, and holds no marks meanwhile, so two builds never wait for each other.

## What the farm then showed

With runs and trails, and with cells on schedulers of their own, ten schedulers at 10 builds a second added 0.42 s at the median and 1.43 s at p99, where they had added 0.98 and 2.62. Those changes were not run apart. But from 20 builds a second on, the slowest builds lost 3 to 6 s before their first compile. We changed three things for that, again together.

- **A commit's own edits were no leads in a rebuild.** Over 16 changed merges ruled out all leads, so the edited compile got its identity somewhere among the 40,000. Commands and merges are now judged apart, and only on pages that no other build has had. All edited steps leave before the walk goes on, and so does the library of an edited header.
- **Runs changed too often.** An evaluator gave up its run once it held 100 builds. A commit lands on the trunk 100 builds after its own, so each rebuild landed under an evaluator that had not run it. Now one keeps the next run until it holds about 400 more than another. Its loss then repeats more evaluations.
- **Short turns waited behind walks.** A build that has just begun, or has had news, now gets a processor before any that only goes on.

A build that edits a header of its own, and is also the first on its scheduler to meet a rebuild, still waits for that.
