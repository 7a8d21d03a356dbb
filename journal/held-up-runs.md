# Runs that Quarry has held up

**Problem.** A step such as `if timeout 3 python3 -c pass; then ...` has a time limit of its own, and goes on after it. If Quarry makes it wait, [the wrong branch is recorded](bugs/timed-out-probes.md). A step reads the clock without a system call, so nothing tells which steps have such a limit. But a run that never waited must not be void, and nor may those of a cluster that is only busy.

**Where a step waits, and who sees it.** All of these go into one `waits.Tally`, and `unlessHeldUp` judges that.

| it waits for | who notes it | what counts |
| --- | --- | --- |
| The cache, for a damaged input or one outside a [habit](habits.md) | the file server | every such wait |
| The file server, which is paused or starved, or reads a slow disk | the supervisor | the time in which a `statfs` took 25 ms or more, if a thread stayed in one wait for files over two looks, which are 100 ms apart |
| The same, in many short waits | the supervisor | each round that ends with a waiting thread, if `statfs` was that late twice running, beyond 16 times the supervisor's own wait for a processor |
| The same, while the builder is throttled by signals | both | each round in which the builder was stopped, if `statfs` took 5 ms and a thread was waiting |
| The server of its volume, or that one's disk | the supervisor | the same, from 500 ms. The kernel paces a sound writer with pauses of up to 200 ms. |
| The tracer | the supervisor | its own gaps of 300 ms or more, unless the step's calls show that it asked for nothing then |
| The file server, while the supervisor cannot look | both | the gaps that both have, unless the numbers of the kernel's requests show that no step asked for a file then |
| Room in its output pipe | the builder | its gaps and slow writes of 300 ms or more, and each round with a stop, if the pipe is then full |

On a guarded builder, [the sum of a step's own sleeps](timing-sleeps.md) bounds the rows about the file server.

A run is void once it is a second behind. Eight seconds without a wait make up for one, so that an hour's step outlasts scattered waits. A run that was seen waiting is charged all of the server's silence, since its own limit may end its wait after half a second.

**The next run.** After waits for the cache it has all of its files first, and after damage it also checks them first. Otherwise the void run goes on to its end, so the kernel has all that it read, and the next needs no server. After a wait for the tracer it is not observed, and the third, or one after [a swarm](bugs/sound-runs-are-void.md), leaves the builder a processor. After three such runs the step is handed back as the builder's fault.

**What was not chosen.**

| way | why not |
| --- | --- |
| Void every run over a gap in the builder's ticks | A step that only computed would lose its work. It also misses a slow disk. |
| Time requests in the server | A request bears no time. Worse, the kernel withdraws an unread one when its process is killed, so after the probe above the server sees nothing at all. |
| Look at all threads in every round | It reads several files for each process of each step, ten times a second. Asking the server is one call for all steps. |
| Know a wait for FUSE by `wchan` | The names differ between kernels, and some give none. The server instead declines interrupts, after which the kernel shows each such wait as `D`. `wchan` only clears a parent in `vfork`. |
| Drop habits | That would end most waits for the cache, but a new builder would fetch a whole tree for each generator. |
| A larger pipe | It counts against the user's pipe pages, past which the kernel shrinks the steps' own pipes. |

**What is not counted.** Unless the builder is stopped, waits of under 25 ms for a file or 0.3 s for the tracer or the log, however many there are. On a busy machine the first bound rises towards 0.1 s. A disk or a busy machine delays any program as much.

**Waits that are prevented.** [Common code is fetched whole](bugs/sound-runs-are-void.md).

**Cost.** While a step runs, the builder and the supervisor each wake ten times a second, with one FUSE request.
The time that this takes is unmeasured. These runs were on four cores of a loaded machine:

| workload | runs | void | furthest behind |
| --- | --- | --- | --- |
| A small Day of 20 builds, at 0.4 a second | 3,983 | 0 | 0 |
| Thousands of builds that wait for the same steps, while all schedulers restart | 1,361 | 0 | 0.12 s |
| Builders at niceness 19, on one core with up to 24 busy loops | 2,919 | 0 | 0.28 s |

The last had two runs more than entries, as it had without the tally.

With short waits counted too, another small Day of 20 builds had no void run. Starved builders [had some](bugs/held-up-steps-run-twice.md).
