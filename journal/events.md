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
