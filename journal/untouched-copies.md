# Copies that are known to be untouched

**The problem.** [Comparing kept copies](compared-copies.md) took 3.0 of the 5.9 ms that a compile cost its builder, all before the step could start. Each file took twelve system calls and a reading of its bytes. Nearly every step only reads its inputs.

Times of change had been rejected, because a tmpfs moves none for a write to a mapped page. But since then a guarded builder has come to see [every system call's return](one-program-a-machine.md).

| option | verdict |
| --- | --- |
| Have the BPF program find the file behind each mapping | Another thread can swap the descriptor before the call returns. A step could then spoil another user's inputs. |
| Doubt every step that maps any file as shared | The C library maps its locale's files so, and `mprotect` can make any such mapping writable later. |
| fanotify's event for the close of a written file | It can come after the step's end, if the supervisor holds the last reference to a process's memory. |
| Remember each copy's time of change | It needs one more `stat` for each file that is written or moved. |
| **One mark in time, and two notes taken from registers** | Chosen. |

## The rule

Just before the step, the builder touches `/build` and reads its time of change: the mark. After the step, an entry is untouched if its own time of change is earlier. That holds only if the step did not both

- open a file for reading and writing, without `O_TRUNC`, `O_TMPFILE` or `O_CREAT|O_EXCL`, and
- map any file as shared.

A step that did both, or that set a hint for writes, has all of its copies compared as before. So has every step of an unguarded builder, of a kernel before 6.6, and of a run during which the clock was set. The last is by a timer with `TFD_TIMER_CANCEL_ON_SET`, and has no test, since that would set the machine's clock.

Two traps have tests. A directory that is renamed changes, but the files in it do not, so two directories could swap places unseen. Files are therefore trusted only in a directory that is unchanged, or whose parent is. And a directory that was made for an output is older than the mark, so each directory's count of links is checked too.

The look now comes after the step's report, and so is off the critical path. The price is that a copy is no longer read again before it serves. It is in memory, with no path on the machine, like the files of a running step.

## Figures

`load main --steps 4000 --builders 2 --slots 16 --source-scale 1 --seed 5` under `perf`, on five cores of a busy machine. One run each, in ms of CPU a step.

| | before | after |
| --- | --- | --- |
| builders and supervisors | 7.41 | 3.48 |
| staging, before the step | 3.74 | 0.57 |
| of that, comparing | 3.02 | 0 |
| the look after the step | | 0.37 |
| the shortage meter, whose four settings now stay open | 0.17 | 0.06 |

The first row also has the meter's gain, and some of [the shared BPF program's](one-program-a-machine.md). Keeping the builder's turns in order shows only in a burst: in a small Day, scanning the waiters had taken 0.55 ms a step.

**Tests.** `TestNoChangeToACopyReachesTheNextStep` fails without the notes, without the times, and with either trap open. `TestACopyThatIsKnownToBeUntouchedIsNotCompared` fails without the gain. Both ran only under Linux 7.3.
