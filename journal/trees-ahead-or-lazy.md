# A large tree: fetched ahead, or lazily

## The problem

On 1,000 builders of one core each, configure waited 3 to 10 s for a tree that its builder had not seen. A profile of 40,000 files and 300 MB
shows no single cause: 47% is creating the cached files, 18% linking them into a layer, and 6% SHA-256. That cannot be tuned down to a tenth of a second, so it must leave the critical path.

## Both ways

**Ahead.** The leader tells a builder of a tree before a step needs it, and the builder fetches it and builds its layer in the background (`003d73c`, `3a6d8fe`).

**Lazily.** A FUSE file system in the builder serves the base layer, and fetches a file at its first read. The files that the last run read are fetched first. The kernel keeps
names and pages for ever, and makes no call for an open. It is in "Show large trees lazily through FUSE, as an experiment" (`4517d7a`), and the next commit removes it.

One builder held to one core, and three cache nodes on loopback. The machine was busy, with a load average of 65 to 185. Seconds of staging and running, for each run:

| the step | links, not told ahead | lazy | lazy, with the last run's reads |
| --- | --- | --- | --- |
| lists the tree and reads 800 files: a first sight | 3.71, 3.08 | 0.81, 0.60 | 0.38, 0.37 |
| the next commits, or with links, when told ahead | 0.11 to 0.14 | 0.09 to 0.12 | 0.10 to 0.12 |
| reads every file: a first sight | 5.1 | 29.4 | 10.7 |
| the next commits | 1.7, 1.8 | 2.7, 2.2 | 3.6, 2.9 |

On a real network, each read that was not foreseen would also cost a round trip.

## The choice

Ahead. A builder that was told in time is as quick as a lazy one can ever be, and a step that reads much loses nothing.

The lazy tree did not simply lose. For a step that nobody foresaw and that reads little, it is nine times as quick. Against that, it is two to six times as slow for one that reads all,
and the leader cannot know which kind a new step is. It needs `/dev/fuse`. A step would start before its inputs are at hand, so an outage of the cache would reach it as an error, or
hang it. And the experiment, which mounted outside the sandbox, left a dead mount behind each builder that was killed. If first sights come to decide the p99, the next thing to build is a lazy layer
that serves only until the links are ready.

## Giving way

Go shares a core evenly among goroutines, so 16 that prefetch leave little for a step. Background work now stands aside at each file while steps are staged or sealed, and gets a fifth of the time at least.
`BenchmarkStagingBesideAPrefetch` on one core, in three alternating runs:

| | staging 300 new files, ms | the prefetch, s |
| --- | --- | --- |
| sharing evenly | 51, 142, 126 | 2.3, 2.4, 2.8 |
| standing aside | 56, 46, 73 | 2.8, 2.8, 3.4 |

The steps of a build that has many going stand aside in the same way for a lone step, such as configure: on 1,000 builders its sealing took 67 ms at the median and
350 ms at p90, in part beside other steps' staging. That gain has not been measured.

A lower priority for threads was not built. A thread that the kernel holds back keeps its place in Go's scheduler, and one core has only one such place.

## Drift

A step wrote every file that had changed since its base was built. Now the drift goes into a layer between the two, built in the background once a delta passes 96 entries.
Sixteen commits in a row on one core, with 5 and 100 new edits in turn. Milliseconds of staging:

| | the last four with 5 edits | the last four with 100 |
| --- | --- | --- |
| before | 36, 24, 45, 45 | 56, 60, 110, 62 |
| after | 8, 5, 5, 5 | 41, 39, 25, 28 |

## What is left

A step with 330 files of 1 MiB stages in 4 to 13 ms once they are there, and in 0.7 to 1.6 s if not. In one profile, 46% of that was the kernel clearing new pages, and 12% SHA-256.
Sealing a generated recipe of 40,000 steps still takes 25 to 45 ms on one core, and about 100 ms for a builder's first. Its profile is flat, and it was left alone.
Storing it takes 5 to 40 ms. The lower end was 3 ms while builders still marked their uploads as whole.
