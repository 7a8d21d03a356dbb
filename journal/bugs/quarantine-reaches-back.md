# A quarantine reached back over an election

**How it showed.** With right clocks, `cluster quarantine --builder B --since T` took entries from before `T`, if the cluster had been without a leader for over 5 s since they were recorded. Their steps ran again under new identities. No result was wrong.

**Found by.** A recorded check, in about one run in four. It asks for the last 2 s, and a command that waits for a leader lands just after the gap. One rule, sent during 54 s without power, took 461 entries, none of them in its range.

**Cause.** The [stopwatch](quarantine-under-wrong-clocks.md) counted leaders' ticks. To the ledger, a gap of 10 s looked the same as an earlier leader whose clock was 10 s behind, and a rule covers more when in doubt. A starved or paused leader also dropped ticks.

**Fix.** The stopwatch is now the leader's `CLOCK_BOOTTIME` plus an offset (`ledger/stopwatch`). Schedulers pass its reading on in the standings that they exchange anyway. Each keeps its own offset in a file that is good for one boot, and a new leader goes on from its copy.

Four rules keep it from running ahead of real time, or falling behind unnoticed:

- A copy belongs to a term. One from before the new leader's last log entry is dropped, since the leader between may have lost time, and its entries would then look too old.
- A reading that is behind the copy was longer on the way, and is ignored, except for 0.1% of drift.
- A reading counts as prompt if it echoes an uptime of the receiver's that is under 2 s old. A leader that has had no prompt one records a *break*, before which `--until` spares nothing.
- The admin's program reads the stopwatch first and its own clock second. Before, the leader paired the request's time with a later reading. A request that waited in a paused leader made all entries look older by that wait, which under a wrong clock was a miss.

| option | why not |
| --- | --- |
| Trust the dates if the leader's and the builder's agree | It misses an entry under two clocks that are a minute behind. |
| A follower counts from the last reading that it applied | An idle ledger has one a minute, so a follower that has just caught up or replayed its log is up to a minute behind. |
| Keep the offset in `/dev/shm`, beside the bookmark | A container's restart empties that, though the boot goes on. |
| Keep it in the database | Unsynced writes die with the process, and checkpoints would carry it to other machines. |
| Ask the witnesses too | It helps only if all schedulers' machines reboot and no cache node's does. |

**What has no fix.** If every machine reboots, `--since` reaches back by the length of the stop. Take a rule for the time since 12:30, made at 13:01, in two histories:

1. The clocks are right. A step is recorded at 12:00, and the machines are then off for 61 minutes.
2. The clocks are an hour behind. The step is recorded at 13:00, with the date 12:00. The machines are off for a minute, and set their clocks as they boot.

Every disk, clock and uptime holds the same at 13:01. The step is outside the range in the first history and inside it in the second, so no rule is right in both. Quarry covers it, which costs one more run.

**Limit.** Each change of leader loses one message's delay, at most 2 s and usually under a millisecond. Entries from before 5 s of such losses are in doubt, and are treated as after a stop of that length.

**Tests.** `TestTheStopwatchRunsWithoutALeaderUnlessEverySchedulerReboots` in the simulator, `TestAnAdminsRangeGoesByTheStopwatchToo` on real processes, and those of the package.
`TestARangeSparesAStepFromJustBeforeAllSchedulersReboot` is marked as a limit. It was named for an election, but gives the rule 10 uncounted seconds, which an election no longer does.
