# Open: a quarantine reaches back over an election

**How it shows.** With right clocks, `cluster quarantine --builder B --since T` takes entries from before `T`, if the cluster has been without a leader for over 5 s since they were recorded. Their steps run again under new identities. No result is wrong.

**Found by.** A recorded check, in 3 of 9 runs. It asks for the last 2 s, and a command that waits for a leader lands just after the gap. Part of that was a stopwatch that ran backwards, which is [mended](quarantine-under-wrong-clocks.md).

After that it still failed about one run in four. In one, a rule that was sent during 54 s without power took 461 entries, none of them in its range.

**Cause.** The stopwatch stands still without a leader. To the ledger, a gap of 10 s looks the same as an earlier leader whose clock was 10 s behind, and a rule covers more when in doubt.

| cure | state |
| --- | --- |
| Trust the dates if the leader's and the builder's agree, and the gap is under some minutes | Rejected. It would again miss an entry under two clocks that are a minute behind, and a miss leaves a wrong result in use. |
| Count the gap by a monotonic clock. A follower knows how long ago it applied the last reading, and a restarted scheduler could store its boot's id and time. | Not tried. It would leave only a reboot of all schedulers in doubt. |

**Test.** `TestARangeSparesAStepFromJustBeforeAnElection` is marked.
