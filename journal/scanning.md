# Hashing a checkout

Every build hashes its whole checkout, and in a storm 200 clients do so at once. The first scanner took 1.1 s of CPU for
45,883 files, and 16 threads were its best. A profile showed the lock of the descriptor table (13 to 25%), the bundle's one
map and mutex (5%), and the stacks of a goroutine for each directory (6%).

Figures are from a virtual machine with 32 cores and ext4, with the files in the page cache. The small tree is the fake
monorepo at a tenth of its bytes, and the large one has about 300 MB.

## The floor

A bare loop of `openat`, `fstat`, `read`, SHA-256 and `close` over the small tree. Wall / CPU in ms, median of three:

| threads | 1 | 4 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- | --- |
| one descriptor table | 334 / 355 | 97 / 398 | 63 / 508 | 65 / 1048 | 72 / 1573 |
| a table for each thread | 329 / 354 | 84 / 352 | 43 / 347 | 30 / 373 | 22 / 402 |
| and its own credentials | 316 / 338 | 83 / 341 | 42 / 341 | 29 / 352 | 20 / 354 |
| and no word to Go's scheduler | 325 / 330 | 83 / 335 | 41 / 330 | 26 / 357 | 20 / 369 |
| `fstatat` alone | 110 / 120 | 30 / 124 | 15 / 123 | 9 / 125 | 9 / 136 |

Fewer threads would cure the CPU and keep the wait. Private tables cure both. The guess that Go's hand-offs around system
calls matter was wrong, and neither of those two further tricks is used.

A private table in a Go program needs care:

- The thread stays locked to its goroutine and ends with it. The runtime starts new threads from a clean one.
- The table is a copy, not an empty one, because any thread may write to the poller's descriptor. So the poller must exist first.
- The main thread never ends and would hold connections open, so it takes no copy.
- Such a thread makes no `os.File`, whose finalizer would run elsewhere.
- `close_range` makes the copy. It needs no privilege, and a refusal costs only time.

## The scanner

A few long-lived readers take jobs from a queue, and the last job of a directory encodes it. Files are not put in the bundle
one by one: an upload asks about few of them, so a flat index is built at its first question. Files are opened with
`O_NOATIME`, since the first read of a fresh checkout would otherwise write every inode. That gain was not measured.
Reading members in order of name instead of the file system's took 524 ms of CPU against 561 on two cores.

The whole `quarry build` of one cached step whose input is the tree, wall / CPU in ms, with the gains of [the client](client.md) too:

| | before | after |
| --- | --- | --- |
| small tree | 138 / 1106 | 61 / 555 |
| large tree | 141 / 1200 | 73 / 800 |
| 100 clients at once on the small tree: all done / each one's CPU | 2476 / 665 | 1849 / 484 |

With 64 clients at once, limits of 24 readers, 8 readers and `GOMAXPROCS=2` took 1.27, 1.23 and 1.22 s, so the number of
threads no longer matters to a storm. Nearly three quarters of the CPU is now in the kernel.

## Remembering digests between commands

Commit f2e1caf keeps a table of device, inode, size, mtime and ctime to digest. It is mapped into memory, has a checksum for each
record, leaves out files younger than 2 s, and is written while the build is submitted. Wall / CPU in ms for the whole command:

| | cores | no table | a warm table | the build that writes it |
| --- | --- | --- | --- | --- |
| 40,000 listed files | 32 | 163 / 639 | 168 / 492 | 193 / 699 |
| small tree | 32 | 61 / 576 | 72 / 393 | 109 / 660 |
| large tree | 32 | 68 / 817 | 61 / 380 | 116 / 911 |
| 40,000 listed files | 4 | 295 / 694 | 230 / 483 | 274 / 644 |
| small tree | 4 | 191 / 576 | 113 / 300 | 204 / 578 |
| large tree | 4 | 268 / 846 | 120 / 314 | 314 / 971 |

The 32-core rows are medians of nine alternating runs, and the others means of five.

It was removed. On 32 cores it gains no time. A cached build ends before the table is written, so a fresh checkout, which is
the main job, waits 30 to 48 ms longer. It is also the one way for a build to get a stale digest: a write through a shared
mapping need not change a ctime. The price is 65 to 150 ms a build on four cores, and more for inputs of gigabytes or a cold
page cache, which were not measured.

## Remembering digests, a second time

A checkout of 300,000 files cost 2.3 CPU seconds in every build, also when nothing had changed. So the table came back, with both objections met.

**A stale digest.** A write through a shared mapping changes the ctime only at its first fault. But the kernel refuses a read lease (`F_SETLEASE`) on a file that any
process has open for writing, and a mapping keeps its file open. So a file is remembered only if a lease was granted while it was hashed, its ctime lies in an earlier
tick, and its file system is ext4, XFS, Btrfs or F2FS. On tmpfs a mapping that is read first can be written with no fault at all. The test writes twice through one mapping.
An age rule ("older than the writeback delay") was the other option, and is a guess.

**The fresh checkout.** Its first scan takes no lease on its first 50,000 small files, and writes only a marker. Records are appended unsorted, and the index is made by the reader.

`quarry build` of 300,000 files of about 2 KB, on a machine with a load of over 100, so only the CPU seconds mean much:

| | CPU seconds |
| --- | --- |
| no table, three runs | 2.20; 2.16; 2.04 |
| the first build, which writes one | 2.85 |
| the second, which learns the first 50,000 | 1.44 |
| later ones | 0.98; 1.02; 1.03 |

Learning 40,000 small files in one scan made that build 60 ms slower on 32 cores (0.21 s against 0.15 s), so a scan now learns at most 8,192 of the first 50,000.

What is left is one `fstatat` a file. Only a watcher that outlives the command could remove that.

## Git's index

A machine that has hashed one checkout could recognise the files of the next by the blob ids in Git's index. A stand-in for that saved 60 ms and 60% of the client's CPU on 46,000 files.
The condition was that no edit may be hidden. The planned guards were: no conversion or filter in force, a matching stat with ctime and inode, an entry older than the index, and no `skip-worktree`, `assume-unchanged` or fsmonitor.

Two trials with Git 2.39 on ext4 and Linux 7.3 passed all those guards, and in both the index named other bytes than the file held. `git diff` saw nothing either.

| trial | why the stat cannot show it |
| --- | --- |
| A process maps a file and writes to it. `git add` runs a second later. The process writes again, and exits. | Only the first write to a mapped page moves the ctime. Our own table takes a lease *while it hashes*. Git takes none, and when we look the writer has gone. |
| A file is added under a `clean` filter that keeps its size. Then the attribute is removed. | The index does not say which conversions were in force when an entry was made. We can read only today's. |

Both are rare, and both would ship a binary of other sources than the user has. The missing facts lie in the past, so no further check can supply them. The client does not read the index.

## Readers that stood in line

On 32 cores a scan kept only about 11 busy, and heeding git had made a new checkout 20 ms slower. A probe showed 1,050 ms inside jobs for 600 ms of CPU, and stretches in which jobs ended at a tenth of their usual rate.
Each directory took nine locks that all readers share. A reader is tied to its thread, so one that waits hands its processor to another thread and must be handed one back. That takes longer than a directory does, so a short line grows.

Finished directories now go on a list without a lock, and whichever reader is free puts them in the bundle. Scans are found in a `sync.Map`. The queue of jobs keeps its lock, but a reader tries for a while before it waits, and no thread is started under it. Git's index is read in pieces, beside `git rev-parse`.

The whole `quarry build` of one step whose input is a checkout of 46,000 small files with one edit, on 32 cores. Each figure is a median of 11 or 21 commands, in ms:

| | a new home | with `--key` | digests remembered |
| --- | --- | --- | --- |
| 0.9, three runs | 81; 89; 83 | 161; 168; 156 | 75; 80; 71 |
| before this change, in turn with those | 101; 103; 102 | 110; 131; 126 | 81; 90; 88 |
| 0.9, in a later series | 105; 176*; 101 | 181; 251*; 186 | 106; 126*; 110 |
| after it, in turn with those | 116*; 82; 111* | 133*; 90; 125* | 135*; 68; 113* |

\* The host kept the processors waiting for 30 s or more in all, against at most 6 s in the other runs. So the gain of 20 ms rests on one quiet run. The parts of the change were not timed apart.

## Half a million files

With 572,000 files on 4 busy cores, a new client sealed in 1.83 s. Writing the remembered digests after the submission, and collecting them in blocks, took that to 1.59 s.
The upload then took 70 ms, of which 60 built an index of all files, only to ask whether the user's own key is one of them. The first few such questions now search the lists, which about halved the upload.
