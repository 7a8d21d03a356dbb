# Under ptrace, ordinary steps gave wrong results

**How it showed.** With no fault at all:

| a step | did |
| --- | --- |
| watched `/bin/false` with GLib | report exit code 0 for about 150 of 200 children |
| printed from one thread of `python3 -u` while children ended, got a needless SIGCONT, or waited in `recvmsg` | lose bytes, and exit with 0 |
| waited 1 s in `epoll_wait` while children kept ending | wake after 6.6 s |
| ran `kill -9` in dash under strace | fail with `EINTR` |

**Found by.** A tester of the first fix for [killed children](killed-children.md), which put every step under `ptrace`. It was never released.

**Cause.** A traced process that ends makes its pidfd readable before its parent can reap it. A signal that is ignored still wakes a traced thread. And a call that seccomp holds can be interrupted.

**Fix.** That fix is undone, and ordinary steps are not traced. Only a [very large `fallocate`](unseen-refusals.md) and a request for a seccomp listener are still held.
In an observed step, a process with certain handlers is traced as before, and a shell is one. It is now let go before it ends, so its parent can reap it at once. [Its transfers](cut-transfers.md) are another matter.

**Tests.** `TestAChildCanBeReapedOnceItsPidfdIsReadable` and `TestAnOrdinaryStepIsWokenByNoIgnoredSignal` fail without the fix.

**Cost.** An unprivileged builder no longer knows who sent a signal.

**Wrong guess.** That a tracer could hide itself by mending each call that it disturbs. Go, Java, Node, make and the sanitizers all worked under it, and a tester found these four within minutes.
