# Wants before the walk

## The problem

After configure's result, a build walked all 40,000 steps before its first want left. A trace of the evaluator's calls showed 24 to 38 ms for that in a build that added about 300 ms,
in a flat recipe and with 420 nested generators alike. After an edit to a core header, the longest compile waited 100 ms, and so did every build that later shared that rebuild.

## Options

| option | verdict |
| --- | --- |
| Evaluate only the difference from an earlier graph | Not built. Counts, limits, `--check`, audits and recovery all rest on a cell for each step. |
| Want a changed step as soon as its page is read | No. It may not be needed, and must then not run. |
| Send wants as the walk finds them | Not built alone. The last of k edits is found k/(k+1) of the way through. |
| **Walk towards the changed steps first** | Built. |

The memo cache keeps, by name, the step that last needed each step. From the steps that are new in a recipe, that table gives their likely consumers up to the top: the *leads*.
A step begins those of its inputs that are leads, and pauses. So each step is still begun by one that needs it, and a wrong table costs only time.
If a merge has changed, or an eighth of the steps, the 192 that took longest are leads too. A step with several generators among its inputs resolves all of them before it opens any.

Pausing also serves a wide step whose turn has run out. It used to make a node for each input that was left.

## Figures

On 16 cores of a busy machine. From the arrival of the pages to the first want, in one traced build each:

| | before | after |
| --- | --- | --- |
| the fake monorepo, one edit | 38 ms | 1.2 ms |
| one recipe of 40,000 steps from a Python generator | 24 ms | 0.4 ms |
| generators three deep | 24 ms | 0.2 ms |

Alternately, three times each, in ms. The commands have the [client's changes](#the-client) too, and each figure is the median of five edits.

| | before | after |
| --- | --- | --- |
| `BenchmarkCoreHeader`: the first want | 107; 96; 96 | 43; 41; 37 |
| the last want | 504; 472; 454 | 521; 514; 479 |
| `quarry build`, one edit: the fake monorepo | 550; 562; 558 | 534; 515; 528 |
| generators three deep | 324; 329; 327 | 292; 313; 303 |
| 40,000 listed steps | 352; 327; 333 | 285; 269; 307 |

On a cluster, a rebuild's first want left 70 to 83 ms after configure's result. Half of that is fetching and decoding 500 pages, in two batches of one thread each.
Decoding them in parallel after the fetch was not built: a page on a silent cache node would hold back the others from builds that wait for them.

My first version looked for the longest steps whenever over 512 had changed. That made `BenchmarkEdits/1200` 11 to 36% slower, and those were nearly all hits.

## The client

A client that had sealed 40,000 listed steps took 40 ms to exit, all of it in the kernel, freeing the heap. It now frees its garbage while it waits.
It also decoded the root that it had just encoded, which took 15 ms if the widest step sorted first, and sorted that step's keys to find repeats, which took 12.

## Tried and dropped

A client started no further readers while the machine had 12 runnable threads for each processor, in "Take on no readers while the machine is overloaded". Cold storms of 200 took 54.1 and 55.3 s with that, and 60.3 and 52.2 without.
One more of each [ran steps twice](starved-clusters.md), so it did not protect the cluster either.

For steps that each add a file to one directory of 8,000, all that is quadratic in the builder is 14% of the cluster's CPU: copying the entries 4%, collecting them 3%, and comparing, sketching and hashing 2% each.
Holding a tree as a base and a change would touch all of staging for that, and the identity's hash would still be quadratic. It was not built.
