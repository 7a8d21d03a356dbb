# Gaps in the ledger's tests

**Clients told without the witnesses.** The simulator only mirrors the scheduler's `Confirm` and `record`, so a weaker barrier there passed every test.
`TestNoClientIsToldWithoutTheWitnesses` runs them on a real ledger. It caught each of four planted bugs: `Leads` for a durable answer, `Confirm` for a witnessed one, and `record` with `Leads` or with no barrier.

**Seeds that no longer replay.** The founding now takes other draws, so a seed that once showed a bug runs another storm. I put three of those bugs back, and their seeds passed.
Each bug also has a staged test, which failed with the bug put back: four in `founders_test.go`, `TestForkedSchedulerKeepsItsVote`, and two scenarios of removals.
Only the wait of a second parked step had none, and now has `TestParkedStepIsShownOnceAnEarlierOneHasFailed`.

**An excuse for half the runs.** Every storm of long cuts excused `no_builder` and `cache_unavailable`. It now does so only after 28 s, in all, with the leader cut off from the builders, or two cache nodes away or lost.
That is 1,019 of 3,000 runs. With no excuse, 34 of 2,000 fail. The excuse still lasts to the end of its run.

**No archive of 7e6c6bb.** `TestResumeWhatAReleaseStored` now has one, with a build that had not ended.

**Two guesses that were wrong.** I expected a loss of power during a start, or during the migration, to leave the watermark ahead of the store. `TestLossOfPowerAtAnyPointOfAStartIsNoDamage` finds no such point.
And I expected a new key to found on one stale disk beside two unmounted volumes. Empty disks ignore it, as `TestNewKeyFoundsNothingUntilTheVolumesAreThere` shows.
