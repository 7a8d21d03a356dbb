# An ignored signal cut a write short

**No result depends on this any longer.** What is open is the cost: such a step runs twice. Three ways were left, and each now leads to [the run without the tracer](#a-run-without-the-tracer):

- A wait that an ignored signal ended, and whose timeout would begin again. The kernel resumes `poll`, `select`, `nanosleep` and `futex` with the time that is left, so this is `epoll_wait` and a few rarer calls.
- A cut that made the step hang until its `timeout`.
- Java, which was exempt by a signal that it handles, although its native code need not expect short transfers. A Java program that starts children now often runs twice, and depends on all its inputs.

Two cases of `TestAStepThatObservingMayHaveCutShortRunsAgainUnobserved`, and `TestAStepThatHangsOnACutTransferRunsAgainUnobserved`, fail without these.

**A guarded builder repeats only a run in which a call did end early.** A BPF program sees each call return, and whether its thread is flagged for a signal (`sandbox/seams/cuts.go`). No other thread can clear that flag, so this covers a signal that another took. A flagged call counts unless it failed, gave zero, was a whole read or write, or is of a kind that has no parts. So does any `EINTR`.
The flag's bit differs between kernels, so a run must also show one interrupted call that has it, or else the tracer's doubt stands.
Of 20 builds of 13 small crates with `cargo build -j8` on three cores, 9 ran twice before, and none after. `TestAGuardedStepWhoseCallsNoSignalCutRunsOnce` fails without this, and `TestAGuardedStepWhoseCallWasCutStillRunsAgain` guards the result. The older test's counts of runs are now taken on an unguarded builder, where nothing has changed.

The rest of this report tells how things stood before.

**How it showed.** In a workspace step, `python3 -u` with a handler for SIGALRM printed 65,537 of a million bytes into a pipe, and exited with 0. One of its children had ended meanwhile. Outside a step it prints them all.

**Found by.** A review of [tracing every step](traced-steps.md). A tester then found the ways with threads and with SIGCONT.

**Cause.** Such a handler puts an observed process under `ptrace`. The kernel drops a signal that is ignored, such as SIGCHLD, unless the process has a tracer. Then it wakes the thread, whose call returns what it has done so far, or `EINTR`.

**Fix.** If the signal has no handler, the tracer repeats a call that did nothing. It has the thread make a transfer again for the rest, and returns the sum (`sandbox/tracer/transfers_amd64.go`).
That covers `write`, `writev`, `send`, `sendmsg`, `sendfile`, `copy_file_range`, `getrandom`, `recv` with `MSG_WAITALL`, and reads of `/dev/zero` and `/dev/urandom`. On arm64 a tracer can mend no call, so nothing is put under `ptrace` there.

**Test.** `TestASignalThatIsIgnoredCutsNoCallShort` fails without the fix. It does not cover `copy_file_range`, `getrandom` and the devices.

**Cost.** Two stops for each part of a transfer that was cut, unmeasured. A wait that is repeated, such as `epoll_wait`, begins its timeout again.

**Wrong guess.** That a program with threads and children loses bytes anywhere, and so must check its counts. One that starts its children first loses none outside a step.

## A run without the tracer

The tracer cannot finish `splice`, `recvmsg` and the like, nor any call whose thread was woken for a signal that another took. But it sees each ignored signal.
If one ends such a call, or [may have woken another thread](borrowed-looks.md), a workspace step runs again unobserved, [even if it failed](cut-fails-a-step.md), and that run counts.
Its result depends on all inputs.

**Test.** `TestAStepThatObservingMayHaveCutShortRunsAgainUnobserved` fails without the fix.

**Cost.** Such a step runs twice with no fault. Clang, GCC, CMake, Meson, Git, Python's pools, Node and gdb each ran once.
Java ran twice, and is now left out: it interrupts its own transfers with a signal, and so expects short ones.

## Still open

An edge that `quarry ninja` runs on the user's machine has changed real files, and cannot simply run again. In a process of one that has such a handler, an ignored signal:

- cuts other transfers short, such as `splice` and `recvmsg`, and those of 32-bit programs;
- cuts any transfer short, a plain `write` included, if it wakes one thread while another takes it.

That reaches the build directory, but not the trace. In a workspace step too, a wait such as `epoll_wait` begins its timeout again, a cut that makes a program hang ends in `timeout`, and native code in a Java process is not covered.

Without the tracer, a signal that is handled would make `stat` or `open` fail with `EINTR`, which every shell would meet. With it, mending the race failed, as below. No fix is left to try.

`TestAnObservedStepIsWokenByNoIgnoredSignal` shows the first. `TestASignalThatAnotherThreadTakesCutsNoObservedWriteShort` shows the second, and skips if it misses the race. Both look at one run under the tracer.

## An attempt that was undone

Commit 38504fd closed the race for most calls. In such a process with both threads and children, it stopped every thread at the end of each call, and finished any short transfer there. A tester of that fix found that it did harm to the same kind of process, with no race at all:

| What it did | Result |
| --- | --- |
| It interrupted the threads when the first child started, to make them stop at calls. | That cut `recvmsg` short, and `write` too if SIGCONT had a handler. The wrong bytes were recorded. |
| It saw no signal, so it took any short transfer on a socket for a cut one. | A `recv` went on past its `SO_RCVTIMEO`. A `send` to a peer that had closed was repeated, and raised SIGPIPE. |
| It stopped twice for each call. | A thread pool that pipes data through 300 `cat`s took 43 s, against 1.4 s, on a loaded machine. Three million calls passed a timeout of 60 s. |

That was worse than the bug. At the end of a call, the tracer cannot tell a transfer that a signal cut from one that is rightly short.

## An attempt to run Cargo once

In a parallel `cargo build`, the run is mostly at risk because one thread takes the SIGCHLD of another's child. So the tracer held a stopped thread back, for up to 100 waits of 0.1 ms, while an ignored SIGCHLD was pending. It also stopped counting a second SIGCHLD as another signal.
Of 60 builds of 13 small crates with `-j8` on four cores, 8 were then at risk, against 15 without. Threads still took each other's signals, as when one unblocked them after starting a child, where it does not stop. That does not end the second runs, and delays the stops of other programs, so it was dropped.
Exempting Cargo, as Java is, was not tried. Its mark would be a handler for SIGUSR1, which any program may have, so that would take the guard from those too.

**Outcome.** For `quarry ninja` this is closed: it observes only compilers and simple tools on the user's disk. A try that may have been cut short gives no files. See [the new rules](../ninja-rules.md).
