# After a failover, an early failure ended the critical path

**How it showed.** In a `--keep-going` build one step failed at once, and another ran for 6 s. After a change of leader the critical path was the failed step, with all 6 s under `evaluate`.

**Found by.** A tester of related cases.

**Cause.** The ledger has no times for a failed run. Such a step was given the build's end as its own, so it was always the last.

**Fix.** A step that is known to have ended in the build's last second comes before it. Otherwise the failed step is still taken for the last, since it may be. Its time then stands under `evaluate`, beside the note that timings were lost. Always preferring a known end would blame the wrong step whenever the slow one fails.

**Test.** `TestAFailureWithoutTimingsIsLastOnlyIfNoOtherStepCanBe`.

**Cost.** Without timings, a failure that really was the last can be passed over for a step that ended up to a second earlier.
