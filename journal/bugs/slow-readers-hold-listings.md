# A few slow readers stopped everybody's listings

**Found by** a tester of the system's limits.

**How it showed.** 24 `quarry steps` commands read 10 MB each behind one slow link. Another user's list of one step exited with 69 after a minute.

**Cause.** An answer held its share of the leader's memory until its client had read it all, and there were 16 shares.

**Fix.** A list holds memory only while it is made. It is written to a file without a name, and sent from there. Builds of up to 1,024 steps also have 16 places of their own, so they pass a line of large ones.

| also weighed | why not |
| --- | --- |
| Charge only the unsent bytes. | More readers fit, and enough of them still stop all others. |
| A share for each user. | All of CI is one user, and so is a whole office behind `quarry up`'s credential. |
| Drop a slow reader's lines, and make them again later. | A list of 500,000 steps would be made hundreds of times, and two makings can differ in what is lost. |

**Cost.** A list of over 1 MiB is written and read once more, and its first line comes only when its last is made. Up to 2 GiB of the leader's disk hold such lists. Past that, a list keeps its memory as before, and other large ones wait.

**A wrong guess.** That a bound of 2 GiB was enough. A tester of the fix gave the leader a disk with 150 MiB free, and the lists took the ledger's last room. Now none goes to a disk with under 3 GiB free.

**Tests.** `TestReadersWhoTakeNothingHoldUpNoList` and `TestPastTheDisksBoundOnlyLargeListsWait`.
