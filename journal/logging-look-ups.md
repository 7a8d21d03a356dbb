# Having the kernel log look-ups

**The problem.** A cold build of libgit2 through a generator took 132 s of CPU, against about 100 s for ninja. The supervisor had 9.5 s of that, nearly all in [held calls](observing.md), and the compilers lost as much again to the switches.
To find the limit, I let `readlink`, `openat`, `newfstatat` and `access` by unrecorded. That gave 113 s. Tuning the tracer could have won a quarter of the gap at most, since the rest was switches.

| option | outcome |
| --- | --- |
| Note only what is opened, and prove misses from listings | Not built. Seccomp cannot tell a miss before the call, so each open would still be held. And a new header would rerun all that search its directory. |
| Let FUSE report look-ups | Not built. A round trip costs more than a hold, and it sees no `..`. |
| BPF on the four system calls' own functions | Not built. It would spare other calls, but a kernel may inline those functions, and the program would silently never run. |
| BPF at the entry of each call | Not built. The path's page may not be in memory yet. |
| **BPF at the end of each call** | Built, for guarded builders. |

**The design.** The step's filter lets those four calls by if they only look, and start at the working directory. The program writes the path, and for a relative one the working directory, to a ring. The tracer reads the ring before each held call, so the order of causes is kept.
All else is held as before. So this is no second tracer, but a second way into the same one, and `TestTheLogTellsWhatHoldingDoes` wants equal reports from both. Holding cannot go, since ordinary users have no BPF.

| where the log cannot tell | what happens |
| --- | --- |
| The ring of 32 MiB was full. | The run is discarded, and the next has every call held. |
| The working directory is deleted or very deep, or the path cannot be read. | The same. |
| The path goes on through a link of `/proc`, whose process may be gone. | The same. One that ends there, as `/dev/stdin` does, names a file that was looked at when it was opened. |
| The kernel skipped the program, which it counts. It does so if the program was preempted. | The same, and that supervisor holds all calls from then on. |
| The log lacks the one call that the launcher makes for this purpose. | The same, also for good. |

The last row comes from my first program, which looked up the wrong task. It loaded, logged nothing, and the reports were sure.
Under Linux 6.1 every run was discarded at first, since the helper there gives an empty path the length 0. The tests now pass in such a guest.

**What it gains.** Cold builds through a generator on four busy cores, three times in turn. These are seconds of CPU, and so for 1,000 tiny files also ms an edge.

| | ninja | all held | with the log |
| --- | --- | --- | --- |
| libgit2, the whole cluster | 96; 102; 94 | 130; 125; 128 | 117; 115; 118 |
| its supervisor | | 10.3; 9.6; 9.7 | 2.7; 2.8; 2.6 |
| tiny files, the whole cluster | 20; 26; 24 | 41; 56; 53 | 50; 46; 48 |
| their supervisor | | 6.0; 8.5; 7.6 | 4.8; 4.5; 4.4 |

The machine was quieter during the first 20 and 41. The last column includes another change: a cell now keeps what its tracers learnt of its root. That alone gave 6.8; 7.4; 6.8 in the last row, and unguarded builders with FUSE have it too.
libgit2 is at 1.19 times ninja on average, from 1.31. A tiny edge still costs about 25 ms more than ninja's: 9 in schedulers and caches, 4.5 each in builder and supervisor, and 7 in the step.

**What it costs elsewhere.** While observed steps run, and for 3 s more, every system call of the machine runs the program once for each builder. With the steps' own calls, that was 0.4 ms an edge in a profile. The ring takes 32 MiB from the first observed step on.
A kernel that preempts its own code may skip the program soon, and then gains nothing. I had none to try.

**Making that cheaper.** The program now turns other processes away with five plain loads, where it had called a helper for each. I expected most of the cost to go. But eight observing builders added 457, 409 and 272 ns to another program's call before, and 416, 384 and 267 after (`BenchmarkBystander`): most is the kernel's own work for each program.
Programs at the ends of the four functions would spare all other calls. I wrote them, but the test machine's kernel refuses that kind even to root, so they were dropped untried.
