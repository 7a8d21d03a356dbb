# How a step is run

**The problem.** Nine of thirteen known ways to record a wrong result lay in how a step was run. Its files were on the builder's disk, and it used the machine's live `/usr`.
Each accident had got a watcher: inotify for changes, fanotify for opens, a second reading of inputs, reruns after a visit, reports of rot. The list of accidents only grew.

**The design.** A run gets three things, and none has a path on the machine.

| | is | see |
| --- | --- | --- |
| where it writes | a private tmpfs, which also holds copies of small inputs | [private files](private-files.md) |
| large inputs | a read-only view from one FUSE server, below an overlay | [views](views.md), [packs](packs.md) |
| its root | another view: the builder's system, its `image` or its workspace's `root` | [the system's tree](system-tree.md), [own images](own-images.md) |

So the builder no longer asks whether anything happened to a file. It asks whether a read failed, and whether the kernel [counted a signal](guarded-builders.md). Either voids the run.

## The options

These are prototypes on go-fuse, under Linux 7.3 on a busy machine. Differences under a quarter are noise.

| wall / CPU, ms | the old design | all writable through FUSE | always FUSE under an overlay | copies or FUSE, by size |
| --- | --- | --- | --- | --- |
| a short step that reads 200 headers | 15 / 12.5 | 36 / 29 | 30 / 21 | 7 / 8.5 |
| configure, with its 40,000 files absent, on one core | 7,039 | | 1,185 | 221 |
| a link of 330 MB: absent; cached (wall) | 249; 63 | 534; 119 | 699; 106 | 287; 109 |
| writing 500 MB | 169 / 221 | 402 / 1,055 | 278 / 391 | 64 / 75 |

The last was built, with the old bounds for copies: 1,024 entries and 8 MiB.

## What it gained, untuned

Five busy processors, so trust only the CPU times. The first two rows are 320 steps of 1.3 s that read 210 headers of 11 KB, 32 at once, on a local cluster, twice each. The others are the benchmarks of `builder/execute`, once, four at a time.

| | before | now |
| --- | --- | --- |
| the builder's CPU for such a step, ms | 7.8; 8.0 | 10.3; 10.1 |
| the supervisor's | 9.8; 10.2 | 1.7; 1.6 |
| staging it after an edit, ms | 2.6 | 0.7 |
| a trivial step, ms of the run | 0.64 | 0.79 |
| a trivial step with 200 small headers that recur | 0.80 | 2.3 |
| lines in `builder` and `sandbox`, without tests | 17,096 | about 14,800 |

Two rows are losses. Kept copies went with the watchers that made them safe, so every step's small inputs are written and removed again. That is most of the builder's 10 ms.
Guarded builders have since got [lower bounds](builder-cost.md).
Every step now mounts, so every step of a large build takes a turn at [the mount lock](mount-lock.md).

## Three modes, three images

A result must not depend on which builder made it, so builders that show or judge differently share none. The sandbox's traits go into the image's stamp, which also reaches a step with its own `image`.

| to keep unguarded results from a guarded pool | outcome |
| --- | --- |
| A flag on each trace entry | Not built. The first entry wins for ever, so an unguarded one would block the guarded step's. |
| A platform of their own | Not built. A recipe would have to name it, so none would run both with `--local` and on the farm. |
| **Part of the identity** | Built. It needed no change to the ledger or the dispatcher. |

`"unguarded": true` always means unguarded, also for root. Had it meant "guard if you can", a lost capability would silently change a builder's image.
A builder that cannot guard and lacks the setting exits with 2, so a scenario that starts one as an ordinary user must now set it.

**Without FUSE**, large inputs and images are copies on a shelf in a private tmpfs, below the same overlay. A new tree is made of the nearest idle one by moving what is equal.
Each directory that differs is made anew in one order, since a tmpfs lists by arrival. Layers on the disk were the other option, but that was the old design with its watchers.
Links between copies would save memory, but a step would see their count. The shelf takes a quarter of `step_memory_bytes`, and steps wait for room.

## The reruns that are left

| after | the next run | on |
| --- | --- | --- |
| its files outgrew its memory | has them on disk | any builder |
| the read of a damaged file waited a second for the cache | has fetched it first | any with FUSE |
| observing may have cut a transfer | is unobserved | any |
| it wanted a seccomp listener | has none of the builder's | the disk, or a low limit of memory |
| it may have linked an input | has the inputs that it touched in its upper directory | unguarded |
| a process was killed | must agree | unguarded |

The rule for links lost its guesses by names, which had a bug of their own. Now any touched input repeats an unguarded run, also after a timeout, unless it was observed to make no link. That repeats more steps than before, and only there.

## What went, and what broke

- **Reports of rot.** No damaged byte reaches a step, so only a builder without FUSE still has them.
- **`copy_file_range`** from an input in an overlay gives `EXDEV`, since input and output lie on two file systems. `cp` and the libraries of Go and Rust fall back. Python's bare `os.copy_file_range` does not. Holding the call would let signals interrupt it.
- **A workspace's `root`** is read-only, and its `/tmp` is hidden, as an image's is.
- An image gets none of the fixed files in `/etc`. It is seen as it is.

## Wrong guesses

- I took `root` to need nothing that `image` does not. But a workspace step depends only on what it looked at in its `root`, so the tracer must report those looks. Three tests of hits caught it.
- The rerun for links first copied all inputs, with no overlay. A translated edge finds changed inputs by the copy-up, so it would have missed them.

## A step on disk

It gets [a volume](volumes.md) if the builder is guarded, and otherwise a directory.

## A weak test

`TestABuilderThatIsKilledDuringAReadLeavesNothing` has only the second that a read may wait in which to kill. If it misses it, it tries again with the next run.
