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

On a quiet machine of 32 cores, with 8 builders of 32 slots and `--seed 2291`, `581eb8bb` and `0d4549e1` ran in turn. The second has all other changes between them too.

| | before | after | target |
| --- | --- | --- | --- |
| `load main`: cold, s | 30.3; 30.1; 27.4 | 21.9; 23.1; 23.0 | 20: missed |
| builders and supervisors, ms a step | 9.8; 9.6; 9.2 | 5.6; 5.8; 5.8 | |
| one edit, added s | 0.22; 0.34; 0.26 | 0.23; 0.25; 0.22 | 0.13: missed |
| `load trivial --steps 15000`, steps a second | 4,640; 3,813; 4,336 | 4,871; 4,727; 4,620 | 7,000: missed |
| `load chain --steps 400`, ms a hop | 6.6; 7.9; 7.3 | 7.3; 6.7; 6.9 | 5: missed |

Trivial steps fill the processors: 2.9 ms go to `cp` and the kernel, 2.0 to builder and supervisor, and 0.9 to the other nodes. For 7,000 a second, builder and supervisor would have to take 0.8. A profile of the whole machine showed no lock, and no function above 3% of the busy time.

A new cell is now the dear case. In a burst of 3,000 steps on 2,048 slots, writing all of a compile's files took 3.2 ms, and the supervisor took 4.0, of which its inits had 1.2.

**Tests.** `TestNoChangeToACopyReachesTheNextStep` fails without the notes, without the times, and with either trap open. `TestACopyThatIsKnownToBeUntouchedIsNotCompared` fails without the gain. Both ran only under Linux 7.3.
