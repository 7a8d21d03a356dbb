# Why the storms got slower

## The problem

After [verifying](verifying-inputs.md) was added, a warm storm cost builders 281 CPU seconds in place of 184. Nobody had traced it.
`perf record` with kernel stacks, over 100 builds on 16 cores and 4 builders, gave for each build in ms of CPU:

| client | builder | the tools | schedulers | cache nodes | init and supervisor |
| --- | --- | --- | --- | --- | --- |
| 634 | 455 | 322 | 99 | 72 | 33 |

Of the builder's 455, 173 were one `lstat` of each of the 46,000 inputs, about 60 were reading inputs again, and about 100 were sealing. That is the fallback for an
overflow of inotify's queue, and it had become the usual path. A configure step lists 1,300 directories and opens a file in each. inotify also reports a listing, as an open and a close,
to the directory and to its parent. With 25 such steps on a builder and no idle core, the one thread that reads the queue cannot keep up.

Warming spare builders, the other suspect, did not show in the profile.

## Options

Only the last two were built.

| option | verdict |
| --- | --- |
| Read the queue without a pause | The thread lacks a share of the processors, not promptness. |
| Give all steps a higher niceness than the builder | A small build's process would then give way to the staging of a large one. |
| A second inotify instance for opens | An overflow would no longer hide damage, but every input would still be read. |
| **Runs that end together share one look at the layer** | Each had made its own. It also helps a builder with no inotify instance. |
| **fanotify for opens, and inotify only for damage** | fanotify leaves out listings, and joins an open to its close while both wait. So about one event stands for six. It needs no privilege. |

The same load then cost builders and steps 46 CPU seconds in place of 81, one run each. The host was also quicker: clients used 48 in place of 64.
A profile of 96 configure steps gave 85 ms for each in the builder, of which 5 were reading inputs and 1 was the queue.

## The price

A user has 128 fanotify groups by default. Further builders on that machine verify every input after each step. With inotify's default that began at 64, but at
more where its limit had been raised.

## Beside the last release

A quiet machine of 32 cores, three alternating runs with 005dc80 first. The second program is 7291c36, which also has quicker sealing, clients and schedulers.

| | before | after |
| --- | --- | --- |
| a warm storm of 200, s | 16.2; 16.7; 18.4 | 10.0; 10.2; 11.3 |
| CPU of its builders and steps, s | 264; 298; 312 | 138; 144; 158 |
| CPU of its clients, s | 174; 159; 182 | 142; 139; 149 |
| the cold build before it, s | 26.1; 25.7; 26.3 | 20.9; 22.5; 24.8 |
| trivial steps a second, of 24,000 | 4,473; 5,721; 5,045 | 5,531; 5,542; 5,170 |
| a hop, ms | 5.51; 5.81; 6.64 | 5.59; 5.92; 6.59 |

The storm still misses 7 s. About half of what builders now use is the tools, of which a third goes to opening and listing through the overlay.
The builder's largest cost is [its first sight of the tree](cold-staging.md), during the storm.
