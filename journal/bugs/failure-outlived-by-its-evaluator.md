# A follower's restart turned a failed build into a success

**How it showed.** A flaky test failed in builds with `--keep-going`, and another build then passed it. After the followers had restarted, the first builds succeeded.

**Found by.** A tester of the core.

**Cause.** An evaluator was told of the failures in the build's record, and the leader's copy of that had only those of earlier terms. So the new one took the other build's entry as a hit.

**Fix.** The list is made from the failures that the leader holds, which are those that it delivers.

**Cost.** None.

**Test.** `TestAFailureThatWasToldOutlastsItsEvaluator`.
