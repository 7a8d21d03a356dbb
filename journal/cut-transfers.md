# An ignored signal cut a write short

**How it showed.** In a workspace step, `python3 -u` with a handler for SIGALRM printed 65,537 of a million bytes into a pipe, and exited with 0. One of its children had ended meanwhile. Outside a step it prints them all.

**Found by.** A review of [tracing every step](traced-steps.md). A tester then found the ways with threads and with SIGCONT.

**Cause.** Such a handler puts an observed process under `ptrace`. The kernel drops a signal that is ignored, such as SIGCHLD, unless the process has a tracer. Then it wakes the thread, whose call returns what it has done so far, or `EINTR`.

**Fix.** If the signal has no handler, the tracer repeats a call that did nothing. It has the thread make a transfer again for the rest, and returns the sum (`sandbox/tracer/transfers_amd64.go`).
That covers `write`, `writev`, `send`, `sendmsg`, `sendfile`, `copy_file_range`, `getrandom`, `recv` with `MSG_WAITALL`, and reads of `/dev/zero` and `/dev/urandom`. On arm64 a tracer can mend no call, so nothing is put under `ptrace` there.
One thread may be woken while another takes the signal, and so never stop. Hence, in such a process with both threads and children, every thread stops at the end of each call (`siblings.go`).

**Tests.** `TestASignalThatIsIgnoredCutsNoCallShort` and `TestASignalThatAnotherThreadTakesCutsNoWriteShort` fail without the fix. They do not cover `copy_file_range`, `getrandom` and the devices.

**Cost.** Two stops for each part of a transfer that was cut, and for every call of a process with such a handler, threads and children. Both are unmeasured. A wait that is repeated, such as `epoll_wait`, begins its timeout again.

**Wrong guess.** That a program with threads and children loses bytes anywhere, and so must check its counts. One that starts its children first loses none outside a step.

## Still open

In a process of an observed step that has such a handler, an ignored signal:

- cuts other transfers short, such as `splice` and `recvmsg`, and those of 32-bit programs under `quarry ninja`;
- cuts `sendfile` or `copy_file_range` short if it wakes one thread while another takes it;
- makes a wait such as `epoll_wait` begin its timeout again, or fail with `EINTR`.

Without the tracer, a signal that is handled would make `stat` or `open` fail with `EINTR`, which every shell would meet.

`TestAnObservedStepIsWokenByNoIgnoredSignal` shows the first.
