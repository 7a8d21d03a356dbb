# The client: following the leader, writing outputs, start-up

Figures are from one 32-core machine with ext4, under a load average of about 10 from other work.

## Finding the leader

A killed leader resets its connections. A paused one does not, and gRPC lets a client ping only every 10 s, with 5 s
more for the answer. So a client that asks one scheduler and follows redirects notices a pause after up to 15 s, against
a goal of 1 s. A deadline on each call does not help, since a watch rightly lasts as long as its build.

The client instead keeps a stream open to every scheduler and believes the highest term that claims to lead. The new
leader's claim cancels the call at the old one. That costs a TLS handshake for each scheduler, which overlaps sealing.
Redirects were ruled out on this reasoning, and not measured.

Cancelling a call in mid-flight means that every call must be safe to repeat:

| call | how |
| --- | --- |
| submit | It always has a key, random if the user gave none. |
| `steps`, `conflicts` | The list is collected, and thrown away if the stream breaks. |
| `trace --all` | It may not fit in memory. Entries come in order of id, so the repeat skips up to the last one printed. |

The first version gave up only for want of a leader. Reading the scheduler showed a hole: a leader answers only once the
cache nodes have witnessed its log, so with those down a submission would have hung under a healthy leader. Requests
other than a watch now get 60 s for each answer.

`status` asks all schedulers at once. A leader that has just been resumed still says that it leads, so its answer is
taken early only if a majority names it. Otherwise the command waits 400 ms from the first answer.

## Writing outputs

Outputs are unpacked into a hidden directory and renamed into place, so a failure leaves the old ones. Each path is
created exclusively, and all directories before any file, so no file is written through a link.

40,000 files of about 700 bytes in 400 directories, from a store in memory (`BenchmarkWrite40000Files`, mean of two):

| writers | 1 | 4 | 16 | 64 |
| --- | --- | --- | --- | --- |
| seconds | 3.40 | 1.00 | 0.36 | 0.31 |

There are 16: four times as many gain an eighth, and each may be streaming a large file.

That version created each file through `os.Root`, which opens every directory on the way, and one thread removed the old
tree. Now writers have [their own descriptor tables](scanning.md) and make one `openat` a file, and the old files are
unlinked in parallel. Seconds for a whole `build -o` of 45,883 files from a local cluster, two runs each:

| | into a new directory | over the old outputs |
| --- | --- | --- |
| `os.Root` | 0.70, 0.54 | 1.91, 1.65 |
| now | 0.47, 0.84 | 0.72, 0.92 |

Only the second column is a clear gain. About 5 s of CPU are in the kernel either way, much of it on directories' locks.

## The garbage collector

The guess was that collection takes a good part of a short-lived client's time. Sealing 40,000 listed steps and their
40,000 sources, with an untouched ballast that delays the first collection (ms, mean of 8):

| ballast | none | 16 MiB | 64 MiB | 256 MiB |
| --- | --- | --- | --- | --- |
| 32 cores, wall | 380 | 385 | 363 | 366 |
| 32 cores, user CPU | 483 | 501 | 446 | 340 |
| 2 cores, wall | 539 | 524 | 545 | 519 |
| 2 cores, user CPU | 426 | 380 | 335 | 297 |

The guess was wrong for the wait: those differences are within the noise. It is right for CPU, which counts when 200
clients share a machine. A higher `GOGC` was not tried, because it multiplies the heap of the largest recipes too.

Allocating a ballast itself starts a collection, with a worker for each core. So the collector is now off until the process
holds 256 MiB. Together with checking the credential once instead of for each of six connections, that took a cached
one-step build from 33 to 29 ms, and from 66 to 52 ms of CPU.

## Page faults

With the scan fixed, a build of 40,000 listed steps still took 270 ms, though little of it was hashing. Probes showed 160 ms
in stretches that one thread does, and a profile put 190 ms of CPU in page faults, mostly there. One step that gathers all
the others is parsed and encoded by one thread.

| option | result |
| --- | --- |
| Huge pages: allocate a block, `MADV_HUGEPAGE`, collect it | Sealing took 106, 159 and 344 ms against 184 to 193, and a one-step build 11 ms more. The likely cause is that this virtual machine gives free huge pages back to its host. Dropped. |
| The same block, faulted in by eight threads with `MADV_POPULATE_WRITE` | The whole command took 155 ms against 167. Not worth a trick that depends on the allocator. Dropped. |
| Touch less: make room for a wide step at once, and copy the first page into the root instead of decoding and encoding it | Sealing fell from 185 to 127 ms. Kept. |

## What is left of a small build

A cached one-step build spends 13 ms before `main` and after it, as `quarry --version` does. Half of that is the
initialisation of 254 packages, of which the largest takes 1.1 ms. Only a second program for clients would avoid it.

## Round trips on a farm

A proxy put 50 ms between all of 3 schedulers, 32 cache nodes, 2 builders and the client, so that trips can be counted. The checkout had 45,920 files, 304 MB and one edit, and the build one generator.

| phase | round trips |
| --- | --- |
| connecting to all nodes, beside the hashing | 3 |
| asking which trees are marked | 5, and now 3 |
| asking for the files of the changed directories; writing | 1; 1 |
| acceptance: to the leader, the commit, the witnesses; the build starts before the last | 3 |
| evaluating, up to the generator's lease | 3 to 5 |
| staging the changed directories, one level a trip | 4 to 5 |
| storing; recording | 1; 2 |
| evaluating the generated recipe | 2 to 4 |

A question now covers the levels below it while they hold at most 64 trees, which takes in the recipe, the root and its children. The upload took 0.41 to 0.45 s, against 0.50 to 0.55 s.
Asking about all 2,570 directories at once would save two more, for 7,700 look-ups a build, or as many requests to a bucket. It was not built then. It was later [built and reverted](one-question-for-an-upload.md).

I expected the trips or the handshakes to be the loss. But all of them, at 2.5 ms, come to under 0.1 s. The rest is hashing, and that is at its floor. CPU time for each of 20 processes at once, two runs:

| | ms |
| --- | --- |
| a bare loop of `openat`, `fstat`, `read`, SHA-256 and `close` over that checkout | 578; 543 |
| `quarry build` of it, with 3 cache nodes | 618; 607 |
| a build of one small file, with 3 cache nodes; with 32 | 29 and 30; 57 and 56 |

SHA-256 is a quarter of the client's time, and opening files a fifth. So a client with 8 cores needs about 0.08 s, whatever the cluster does.

## A collection before `main`

With the gateway's and the bucket's libraries, 352 packages allocate 2.2 MB at their start, and that had come to set off a collection before `main` could put it off. It starts a worker for each core.
A package that imports nothing of ours now does so in its `init`, as the 184th. `quarry build --help` on 32 busy cores, CPU in ms, means of 60: 24.7, 27.3 and 25.5 before; 17.2, 17.0 and 15.6 after. It has 400 fewer page faults.
