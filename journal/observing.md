# Observing what a step looks up

Guarded builders now [log the commonest calls](logging-look-ups.md) in place of holding them.

## The problem

A workspace step is reused while all that it looked at is unchanged, absences included. So the sandbox must hear of every look-up, by
any program, as an ordinary user, and change nothing that the step can notice. A cold build should stay within 1.15 times ninja's.

`strace -c` on a C file with five standard headers shows 1,901 calls with a path: 1,317 `readlink`, 315 `openat`, 199 `newfstatat`.
One of systemd's files makes 6,124, of which 3,159 are `readlink` and 2,106 are opens that fail along nine `-I` directories.

All figures are from a 32-core EPYC virtual machine that other work kept at a load of 10 to 40. Wall times were too noisy to rank
small changes, so most figures are the CPU time of a step, supervisor included.

## Mechanisms

Only seccomp was built. The others were ruled out on paper.

| | verdict |
| --- | --- |
| fanotify, inotify, access times | They do not tell of failed look-ups. |
| `LD_PRELOAD` | Blind to static and Go programs, and silently so. |
| FUSE under the tree | System paths would cost nothing. But `/dev/fuse` was closed to ordinary users on the test machine, and it sees neither programs nor paths outside the tree. |
| ptrace with `SECCOMP_RET_TRACE` | The same two switches a call, without the hand-over on one processor, and LeakSanitizer fails under it. |
| seccomp user notification | Chosen. |

## What a held call costs, and what helped

A `readlink` in a loop takes 0.7 µs alone and 9 to 10 µs when held. The switches lead its profile. Inside a compiler a held call
costs about 20 µs, presumably because caches are cold.

| change | before | after |
| --- | --- | --- |
| `SYNC_WAKE_UP`; the small C file, 48 ms untraced | 104 ms | 64 ms |
| Keeping the working directory while one thread makes all calls; a relative path in a loop | 15 µs | 9.5 µs |
| Reading `/proc/N/mem` in place of `process_vm_readv` | 10.5 µs | 9.7 µs, near the noise. It stays because it shows when a thread's id has been reused. |
| Letting `realpath`'s calls in `/usr` by; CPU added to a libgit2 compile | 104 ms | 69 ms |
| The same, for systemd | 148 ms | 126 ms |
| 64 MiB of untouched ballast in the supervisor; libgit2 | 76 ms | 61 ms |

The `realpath` bypass (in 97585d5) rewrote one instruction in the process's private copy of the C library, and left 60 to 80 held `readlink`s of
thousands. Two simpler ways were rejected. Letting by every `readlink` with `realpath`'s buffer size would miss a link in a project's
`-isystem` directory. `-fno-canonical-system-headers` changes the user's command, and can change the paths in its output.

A wrong guess: `readlink` was 70% of the calls, so the bypass should have removed 70% of the cost. It removed a third at best. Those
calls come in bursts and are the cheap ones.

The bypass was then removed. It put hand-assembled machine code into users' compilers, and rested on glibc's buffer size and padding,
for a gain that still left C short of the aim.

## With the bypass

| CPU time a step | at once | untraced | traced | ratio |
| --- | --- | --- | --- | --- |
| Cap'n Proto, C++ (8 of 32 lacked generated files and failed, both ways) | 32 | 1,154 ms | 1,243 ms | 1.08 |
| libgit2, C | 6 | 294 ms | 344 ms | 1.17 |
| libgit2 | 32 | 258 ms | 325 ms | 1.26 |
| systemd, C | 6 | 247 ms | 343 ms | 1.39 |
| systemd | 32 | 324 ms | 446 ms | 1.38 |

Wall time rose by more than CPU time when the machine was oversubscribed: by 1.3 to 1.8 for libgit2 at 32.
`sh -c true` takes 3.1 ms, 3.6 ms with a place, and 5.7 ms observed. `BenchmarkObserving` measures that and two small compiles.

So C++ meets the aim, and small C files with many `-I` directories do not. What is left is failed opens in the project, 1,300 to 3,700 distinct ones a
compile, which are the very facts wanted. Only logging them inside the process, or in the kernel, would avoid the switch.

## Signals

`WAIT_KILLABLE_RECV` was expected to rule out `EINTR`. It protects a call only once the tracer has received it. With a timer whose
handler lacks `SA_RESTART`, about 100 `access` calls failed in 500 signals. dash handles `SIGCHLD` that way, so a script could be told
that a file is absent.

Forcing `SA_RESTART` would stop signals from interrupting `read` too. Instead the filter holds `rt_sigaction`, and a process that sets
such a handler is under ptrace until its next exec, with no stops at system calls. At each signal, an interrupted held call is marked
to be repeated. The same test then has no failure, and its `read` is still interrupted.

## Links of the system

Dropping paths by their prefix would be wrong for `/usr/local/include/x -> /home/ada/x`, and for `/lib/../../home`. The tracer
walks each distinct path through the system, at one `readlink` for each new name, and hands over what remains when it leaves.

## Places

The step's root is read-only and shared, and a place may need a new name in `/` or in `/usr/local`. Covering the parent with a tmpfs
would hide `/usr/local/include`. A mount namespace for each step would put its teardown before the step's end.
So the main process builds a second root in a tmpfs, binding each neighbour on the way to a place, and init drops it with one unmount
after it has reported. Ordinary steps make no further system call.
