# Views: trees that steps read through FUSE

## The problem

Large inputs were written to the disk as layers. A builder needed 7 s before a generator with 40,000 new files could start, and 37 s after each edit of a tree of a million. Anything on the machine could reach those files.

## The choice

One read-only FUSE server shows each tree as a directory of one mount, from [packs](packs.md) or from [the host's system](system-tree.md). A round trip costs 20 to 110 µs, so the kernel may cache everything for ever, and opens and closes never reach the server.
A file's inode stands for its path, content, mode and owner, so views share its pages. When a step needs a tree that no view shows, the nearest idle view is changed: the kernel is told of each name that differs, under the directories that it knows.

These are wall times on a busy machine, from `go test -bench . ./internal/builder/views`. Its store is in memory, so they leave out the network, SHA-256 and the loading of directories. Trust only their order of magnitude.

| | ms |
| --- | --- |
| One edit in a million files, all known to the kernel: take the view and read that file | 1.7 |
| Read 800 of 40,000 new files of 2 KB on one core, by a command that the builder has not seen | 474 |
| The same, by a command that read those paths before | 88 |

On a local cluster, five edits in a tree of a million distinct files were each built in 0.08 to 0.21 s, with at most 0.1 s of the builder's processor time.

## A missed invalidation is a wrong result

A property test edits a small tree at random, and between edits looks up names, lists directories, pins them and makes the kernel forget them. It compares each answer of a real mount with the tree.
Six faults were put into the server to try the test. It found three: no notice for a listing, none for a cached miss, and no descent into a directory.
It missed two that need the kernel to forget a directory late, and one that needs an empty directory to be listed before any look-up in it. Pins and plain listings were added for those, with one fixed history of each, and now all six fail.

The last is why listings have `.` and `..`. The kernel drops a cached listing by dropping its pages, and an empty listing has none.

On a local cluster, 300 steps each hashed their own variant of 1,200 files, twelve at once, while packs were overwritten at random. In three builds, guarded and not, and with a cache smaller than the tree, no result was wrong and no step ran twice.

Roots are never changed, and are named by their digest, since the sandbox keeps an overlay on them between runs.

## Whose read failed?

A step can pass over an error, so a failed read must void the run. But the kernel's request names only an inode, which runs share.

| option | why not |
| --- | --- |
| Go by the request's process id | A second step that waits for the same page sends no request, and the id is of another namespace. |
| Void every run on the builder | One lost blob would discard hundreds of sound runs, and they would all report it as missing. |
| An inode for each run | No page would be shared, and nothing cached. |

So a read is made on behalf of each run whose tree has that file, in turn, and with that run's context. A run for which it fails is void. The kernel gets an error only when all of them are, and it caches no error.
The same runs count as stalled while the read waits for the cache, which keeps that time out of their timeouts. Both may hit a run that never opened the file, which costs only time.

Two errors do not pass through a read. If the connection is aborted, the kernel fails requests by itself, so the builder asks it after each run whether the connection lives. And the library answers a panic with `EIO`, so a panic ends the builder.

## Fetching ahead

A step starts only once the builder holds all of its files, and they stay until it ends. So only damage makes a read wait, and one that waits a second voids the run. It took three tries to get there. Generators have since got [habits](habits.md) again.

| design | what went wrong |
| --- | --- |
| Start at once, and fetch meanwhile | A paused cache node held a step in a read, its own `timeout 3` fired, and a wrong result was recorded. Fetching only on demand also took 3.6 s for a generator. |
| First fetch what the command read before, and void a run whose read waits a second | A bucket that was short of processors ran one step of 300 twice, with no fault. Files were not held either, so an eviction did the same. |
| Hold everything | A command that reads little of a tree with many new files waits for them all. A builder that has never seen the command did so anyway. |

`TestAStalledCacheEndsNoTimeLimitOfAStepsOwn` demands the right result in one run. The last design deleted the habits, and the fetching of neighbours.

Holding a tree costs only its new directories, since each known one remembers which packs hold the files below it.
But under steady load, a pack with one popular source would then be held for ever, and the disk would fill. So a pack whose turn to go has come is retired. Its holders still read it, and a new hold joins only if it needs a quarter of it. Otherwise it fetches those files again.
Without the quarter, each step with a tree larger than the cache would fetch a copy of its own.

**Pushing pages with `NOTIFY_STORE` was left out.** It would save a round trip for each file of a step that reads them all. But it locks each page, and a step's unanswered read holds that lock.
If the builder were killed then, its thread would wait in the kernel for an answer from itself, and keep the connection open. That follows from how the kernel locks pages, and was not tried.
For the same reason a view is not changed while a read of one of its files waits for the cache. Pushing is safe before a step starts, but it needs another process to look the files up first.

## Smaller decisions

- The sandbox mounts the file system in its own namespace, and hands over the connection. The server has no path to its mount, and a killed builder leaves none.
- The first plan was to show steps the server's own ids as inode numbers. Those change when the kernel forgets a file under pressure, and `cp` would then take it for replaced. The number is now a hash of the path.
- A directory has one link and 4,096 bytes, whatever it holds. So a look at it tells a workspace step nothing of entries that it did not list, and its attributes outlast every change.
