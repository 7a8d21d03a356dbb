# An ignored signal cut a write short

**How it showed.** In a workspace step, `python3 -u` with a handler for SIGALRM printed 65,537 of a million bytes into a pipe, and exited with 0. One of its children had ended meanwhile. Outside a step it prints them all.

**Found by.** A review of the [escort](killed-children.md), which would have done that to every step.

**Cause.** Such a handler puts an observed process under `ptrace`. The kernel drops a signal that is ignored, such as SIGCHLD, unless the process has a tracer. Then it wakes the thread, whose call returns what it has done so far, or `EINTR`.

**Fix.** If the signal has no handler, the tracer repeats a call that did nothing. It has the thread make a transfer again for the rest, and returns the sum (`sandbox/tracer/transfers_amd64.go`).
That covers `write`, `writev`, `send`, `sendmsg`, `sendfile`, `copy_file_range`, `getrandom`, `recv` with `MSG_WAITALL`, and reads of `/dev/zero` and `/dev/urandom`. On arm64 a tracer can mend no call, so nothing is put under `ptrace` there.

**Test.** `TestASignalThatIsIgnoredCutsNoCallShort` fails without the fix. It does not cover `copy_file_range`, `getrandom` and the devices.

**Cost.** Two stops for each part of a transfer that was cut, unmeasured. A wait that is repeated, such as `epoll_wait`, begins its timeout again.

**What it misses.** Other transfers, such as `splice` and `recvmsg`, and those of 32-bit programs under `quarry ninja`. A transfer also ends short if the tracer has to let go of its thread for a debugger. And one thread may be woken while another takes the signal, so that the tracer never sees the first. A program that passes over a short count can then lose bytes.

**Wrong guess.** That this race between threads ruled `ptrace` out. A Python program that started 3,000 children from four threads had 9 to 13 short writes in about 900 under it. But it had 53 in one run without, since the C library blocks signals while it starts a child or a thread, and the kernel then keeps SIGCHLD too. Such a program must check its counts anywhere.
