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
