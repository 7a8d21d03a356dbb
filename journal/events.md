# Events, labels and cancelling

A CI job got one line, at the end, and its build went on after the job was stopped.

The leader already notes each want and answer of a build, for its timeline. A watcher reads on from there every 100 ms, and asks the dispatcher what is on builders.
Pushing each event from the dispatcher would save up to 100 ms, but put a queue for each client on the leader's loop. Storing events would write to the ledger for every step.

A new leader knows nothing of the last one's events. So the client drops repeats, and at the end takes what it has missed from `steps`. The same covers a build that ended before it was watched,
and one whose timings the leader gave up under load. In those cases events come late, and by name instead of in order.
5,000 steps gave 10,001 lines for 0.14 s of the client's CPU time (one run). One step takes 0.03 s, with or without `--events` (three runs).

Labels are no part of the request, so a job that repeats its key with another label, such as its attempt's number, still finds its build.

`--cancel-on-exit` is off, since the manual has always promised that a build outlives Ctrl-C. It cannot act on SIGKILL.
A lease that the client renews would, but then a partition between client and cluster cancels builds. `--supersede` covers the usual case.

## Steps that ran for another build

On 1,000 builders, the time from a build's last result to its client's exit was 110 ms on average around the median. Most of the few builds that were listed singly took 35 ms, and one 240.
We suspect the builds with `--events`. While a build's configure runs, others run thousands of the steps that it will inherit. It finds those as hits, so its owner heard of them only with its success, and the client wrote their events after the end.

| option | verdict |
| --- | --- |
| Leave such steps out of the events | No. `quarry steps` says that they ran, and a CI job would miss those tests. |
| Pass on the whole list of runs whenever it grows | No. Each build would keep several copies of 40,000. |
| **Pass on the hits among them whenever the evaluation rests** | Chosen. The owner keeps them only for a build that is followed. The list at the end still makes up for any that is lost. |

With 8,000 such steps on four busy cores, the client exited 68 and 51 ms after the event of its last step. It now took 7, 97, 8, 5, 9 and 2 ms. We put the 97 down to the machine's load, which was over 200.

A client also collects its garbage once it has waited for two seconds, since the events of a rebuild leave about 70 MB for the kernel to free at its exit. Without events, that took the exit of a keyed build from 10.0 to 7.7 ms, and left another's at 6.8. With events it was not timed by itself.
