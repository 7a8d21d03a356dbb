# A quarantine missed what a wrong clock had recorded

**How it showed.** A leader whose clock was two years behind recorded a step. Neither `--since` nor the rule for later rot covered it. Suspect results stayed in use.

**Found by.** A tester of the operator's tools, by reading. It was then shown on real nodes whose clocks were shifted.

**Cause.** A rule went by `recorded`, which is one leader's clock.

**The first fix, now deleted.** It scanned the trace for steps whose start and recording were far apart, and widened the rule to them, or added a second rule for rot. It once took 42 entries where a dry run had said 1.
It missed a step that began before the range, one under a leader that was less than an hour ahead, and one with two wrong clocks. Two dates cannot tell those from right ones.

**Fix.** Each entry has a reading of the ledger's stopwatch, which reads no time of day. An entry is at least as old as that says.
A rule stores its *epoch*: the asker's present less the reading then. The epoch plus an entry's reading is the latest time at which it can have been recorded, on the same clock as the rule's bounds. So an age such as `36h` is right even if the admin's clock is wrong.
If that time is within 5 s of `recorded`, the rule goes by `recorded`. Otherwise it is covered unless both times are before the range: the stopwatch can prove an entry old, but never young. `step.Rule` decides this for each entry, with no scan.

| option | why not |
| --- | --- |
| The calendar's age, as retention has it | It is recorded once a minute, and entries of earlier releases have no place in it. A count that starts at the upgrade gives those a true reading, 0. |
| The stopwatch alone | It has steps of 100 ms, and drops ticks under load. `--since T --until T` for one entry's `recorded` would take its neighbours. |
| A table from ledger index to age | It saves those bytes in each entry, but needs a row for each tick that records something, and a look-up when a rule is applied. |
| All that a rotten builder ever made | The manual promises that earlier results stay. |
| In doubt, sparing an entry whose date, start and reading are all after `--until` | It was built first, since one failover puts all earlier entries in doubt. But it missed a step whose two clocks were ahead, once the cluster had been stopped. |

**Cost.** Up to 6 bytes an entry, for the first century, and version 6 of the store. At first time without a leader was not counted; [now](quarantine-reaches-back.md) only a reboot of all schedulers is not. So `--since` and rot reach back that much further: a rule for the last hour, made a minute after a weekend's stop, also takes Friday's last hour.
A range that reaches back past the upgrade takes all the builder's older entries. `--until` spares no entry that is in doubt. All this costs only reruns. What a rule of an earlier release covers has not changed.

**A bug of the fix.** A new leader went on from the reading in the calendar, which was up to a minute behind the latest entries. With right clocks, a rule for the last 2 s then took all 212 entries of a builder, of which 46 were in range.
An entry now moves that reading on, at most once a second.

**Limits.** A clock that is wrong by under 5 s moves a bound by as much. We wrongly held that one coincidence had no fix: the leader was ahead by just the time that then went uncounted, which looks like a step after `--until` with right clocks and no stop.
The schedulers can know that there was a stop, though not how long. So a rule now has a *break*, the last fact since which time may have gone uncounted, and `--until` spares nothing before it.
A rule for rot has no end. A builder that restarts between finding rot and telling of it has only clocks for the rot's age, and the larger of two counts.

**Tests.** `internal/ledger/state/ranges_test.go`, and `TestAQuarantineGoesByTheStopwatchThroughAChangeOfLeader`.
With the epoch taken out of an admin's rule, no test of the quarantine failed, so `TestAnAdminsRangeGoesByTheStopwatchToo` was added.
