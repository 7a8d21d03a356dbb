# What the supervisor costs a step

**The problem.** In a profile of a small day, a quarter of the supervisor's time went to looking at each step ten times a second. And each trivial step mounted and unmounted `/build`, under [a lock of the whole machine](mount-lock.md).

The figures are from the benchmarks of `sandbox`, guarded, on four busy cores, three times in turn. Trust only the CPU time, which includes the step's own process.

| change | CPU for a step before, ms | after |
| --- | --- | --- |
| Its files are counted once a second, unless the machine's memory has grown by half of a limit. `sleep 1.3`, 32 at once | 6.1; 6.0; 5.3 | 5.5; 5.2; 5.0 |
| `/build` stays mounted between steps with no overlay. `true` | 1.43; 1.48; 1.41 | 1.30; 1.29; 1.30 |

The second also took the rate from about 2,100 steps a second to 2,500, since an unmount waits for every processor. It should gain more on 32 cores, which I did not try.
The builder empties the directory, and resets its mode and times. If a step left flags or extended attributes on it, the cell ends.
With the first, a step that fills memory with empty files, or meets its cgroup's limit on processes, is ended after up to 1 s in place of 0.1 s.

Two changes are not measured apart. The tracer reads a shielded thread's status only if a signal may have cut its call, which was 0.35 ms an edge in a profile. And the supervisor has a quarter of a large builder's processors: at 0.35 ms of Go code a step, two would bound it to 5,700 a second.

**What was then left** of the 1.3 ms: about 0.7 is the process itself, with its clone and exec. The builder's side has 0.2. The rest is spread out: Go's scheduler 0.12, a new IPC namespace 0.05, the look at the loopback 0.04.

| not built | why |
| --- | --- |
| A cheaper unmount of an overlay | Most of it is freeing an entry for each file that the step touched. An overlay cannot outlive its upper directory. |
| Sparing the kernel's line about `xino` | It comes with any overlay over two file systems that [keeps its inode numbers](private-files.md). |

**A step's peak of memory** comes from `wait4` and from the looks. A main process shares the supervisor's memory up to its exec, so trivial steps seemed to hold up to 88 MB. A peak within the supervisor's own now counts as none.

## Wake-ups, and what a cell keeps

A profile of the whole machine gave supervisor and init 0.67 ms a trivial step, of which clone and exec were 0.14. The rest was mostly a dozen wake-ups of idle threads, and a new IPC namespace.

| change | µs a step on one busy core, guarded and then unguarded |
| --- | --- |
| none | 1,008; 1,089; 1,017 and 980; 1,272; 1,274 |
| The count of pauses is read from a sleeping thread's status, in place of two round trips to it. | 1,210; 1,236; 1,002 and 915; 1,161; 1,135: no gain by itself |
| One goroutine serves a cell, with raw calls. There is one processor, and more only from 16 cells on. The builder stops a step by killing its init. One reply is enough if nothing is to be unmounted. | 895; 877; 1,014 and 800; 924; 871 |
| The IPC namespace stays until a step uses it. | 983; 1,010; 967 and 814; 783; 880: within the noise, though it was 7% of the supervisor's profile |

I had ruled the last out, since ids would tell what ran before. But init can choose the next id of each kind, and the kernel forgets that choice when it is used. So even an object that was removed again shows, and the cell then ends.
Go's poller also waits for room to write, so each read by the peer woke the writer. It now gets an epoll instance that waits only for input.

Together, on a quiet machine of 32 cores, in turn:

| | before | after |
| --- | --- | --- |
| `load trivial`, steps a second | 4,845; 5,257; 5,213 | 6,048; 6,045; 5,957 |
| its builders' CPU, ms a step | 2.06; 2.02; 2.03 | 1.45; 1.46; 1.48 |
| steps and all else | 2.91; 2.80; 2.80 | 2.57; 2.59; 2.59 |
| a hop, ms | 6.31; 6.29; 7.22 | 5.99; 6.14; 6.68 |
| the sandbox alone with `true`, guarded, steps a second | 7,550; 8,448; 7,887 | 11,259; 11,289; 11,375 |
| one such run, ms; a plain process took 0.84 to 1.05 | 1.67; 1.52; 1.66 | 1.19; 1.11; 1.29 |

Later, on four busy cores:

| change | gain |
| --- | --- |
| An empty `/tmp` is reset, not mounted anew. | None measured in time: 437; 436; 504 µs before and 439; 443; 501 after. It spares two turns at the mount lock, and needs no exact ctime. |
| The supervisor's `sysmon` thread gets 2 ms of timer slack. | 0.7 ms an observed compile, in one profile each. |
| The same slack, of 1 ms, for the builder. | 8.6 and 8.8 ms a compile became 8.2 and 8.5 on a shrunk day. Left out, since its FUSE server keeps many threads in system calls, whose processors would come back late. |
| A distant timeout ticks once a second. | 0.18 ms for a step of 1.3 s, likewise. |
| No `CLONE_VFORK`, so that the exec does not wake init. | None, so it was undone. |

Supervisor and init now take 0.44 ms of a trivial step, and 0.9 ms of a step of 1.3 s. Letting the builder cue init itself might save 0.2 more, but the watchdog would have to move with it, and an ordinary user's builder cannot enter a step's IPC namespace.

**The floor.** On the 32 cores, 32 shells with no sandbox ran `cp` 13,000 times a second, at 1.95 ms of CPU each. With 0.75 ms for schedulers and caches, a builder that cost nothing would reach about 11,500 steps a second. Steps and all else take 2.55 ms. I have not split the 0.6 between them; the root's overlay is one suspect.
The shells ran `true` 24,000 times a second, and four sandboxes 10,000 to 11,000. Each of those has one processor for its supervisor, which may be their bound.

## The monitor's longer sleep was taken back

Threads that the monitor starts inherit its timer slack, and so did the steps of cells that such a thread made. Some steps thus had 2 ms of slack, by chance. `TestASlowBuilderIsSlow` showed it once, under load.
The load tool marks a slow builder by its timer slack. So in runs of `straggler` and Hard Day that had this change, that builder may have run some steps at full speed. Those figures must be taken again.

## The last few percent

A trivial step's own process is half of its builder's cores, and nothing in builder or supervisor has more than 2%. These are shares of one profile each, before and after.

| change | before, % | after |
| --- | --- | --- |
| A step's goroutine, and each call to the cache, grows its stack once, at its start. | 2.3 | 1.1 |
| The supervisor collects less often. | 1.6 | 0.2 |
| A step takes the last one's count of pauses, if that is recent. | 1.4 | 0.7 |
| Under a low memory limit, a step's listener waits without a thread. The supervisor's share beside compiles: | 14.5 | 13.1 |

On 32 quiet cores, in turn, with all other changes from 2564edc8 to b0cbfb85:

| | before | after |
| --- | --- | --- |
| `load trivial`, steps a second | 5,420; 5,730; 6,086 | 5,256; 5,835; 6,241 |
| its builders' CPU, ms a step | 1.49; 1.54; 1.45 | 1.56; 1.46; 1.35 |
| the same with `--slots 8` | 2.02; 1.99; 1.92 | 1.80; 1.85; 1.84 |
| a hop, ms | 7.16; 6.04; 5.74 | 6.04; 5.41; 5.86 |

So the rate did not move beyond the noise. 7,000 would need about half of the builders' cost to go. A tenth of `cp`'s own time is loading the locale that `LANG=C.UTF-8` names.
Of a hop, the run is 2.6 ms, storing 0.8, staging and hashing 0.2, and the way through the ledger and back 2.1.
