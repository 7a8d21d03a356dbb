# Partly open: a quarantine missed what a wrong clock had recorded

**How it showed.** A leader whose clock was two years behind recorded a step. Neither `--since` nor the rule for later rot covered it. Under a leader that was ahead, a rule for rot covered nothing. Suspect results stayed in use.

**Found by.** A tester of the operator's tools, by reading. It was then shown on real nodes whose clocks were shifted.

**Cause.** A rule goes by `recorded`, which is one leader's clock, and a rule for rot began at another leader's present less an age.

**Fix.** The builder's clock, which dates each step's start, is a second witness. A builder tells the moment of its rot too, and the earlier of the two counts.
An admin's range is widened to the `recorded` times of all steps that started in it. A rule for rot must not wait for that scan, so the leader scans a second later, and adds another rule if the first missed something.
What a stored rule covers has not changed.

**Rejected.** Covering all that a rotten builder ever made. It needs no clock, but the manual promises that earlier results stay.

**A regression.** A review found that any step under way at `--until` counted as misdated. A dry run said 1 entry, and the rule took 42. Now only a step that was recorded before its start, or over an hour after it, widens a range.
`TestAStepThatRanAtTheEndOfARangeDoesNotWidenIt` shows it. A step of over an hour still does, which costs only reruns.

**What is left.** A step is missed if its leader's clock was wrong, and it started before the range or by a clock that was wrong too. It can be missed if that leader was under an hour ahead.
An entry holds no duration and no third date, so these look like entries with right dates. Covering them means covering later or earlier results with right clocks too, as the regression did.
`TestARangeCoversAStepWhoseDatesDoNotGiveAWrongClockAway` is expected to fail.

An age such as `36h` is counted on the admin's clock. That is only another way to type a time, and the command prints the range that it stored.

**Cost.** A field in protocol 7. One more scan of the trace for each rule with a range, and for each scheduler's process that leads after rot. A wrong clock can make a rule cover too much. Unmeasured.

**Tests.** `TestAnAdminsRangeCoversWhatAWrongClockRecorded`, `TestRotCoversWhatAWrongClockRecorded` and `TestRotIsAsOldAsEitherClockHasIt`.
