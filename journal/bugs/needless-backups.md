# Steps got backups though no builder was at fault

Found by the fault scenarios and the recorded check, which count every run.

**How it showed.** An edit made 900 trivial steps sleep for a minute, on three sound builders. In some runs 57 to 95 of them got a backup. On four cores, a storm of builds got up to three, and so did a builder that was starved for 30 s.

**Causes.**

- Only runs whose likes took 0.1 s vote on their builder. A few of those could make a straggler of one builder, although hundreds of steps of the same command were as late on all. Each of its steps was then overdue.
- On full processors, one stall of 3 s made a straggler, which at once lost its excuse of 10 s.
- A starved builder's steps got backups after 10 s, whatever their likes were taking elsewhere.
- A straggler's step was measured against other commands of the same name.

Logs showed the second and third, and the first as far as the rest of a sound builder. The run with 57 or more was not seen again, so its cause is inferred: the first or the third. The fourth was found by reading.

**Fix.** A run has no vote and no backup until it is twice as late as its command has been on half of the other builders. A straggler in a full pool is excused 7 s. A starved builder keeps its steps for a minute. A name alone justifies no backup.

**Tests.** Those in `internal/dispatcher/lateness_test.go`.

**Cost.** A step on a starved builder waits up to 60 s for its backup, in place of 10. One on a straggler in a full pool waits up to 7 s longer.

**Rejected.** Letting any one other builder excuse a command. Two stragglers would then hide each other wherever all tests have one command.
