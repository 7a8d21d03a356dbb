# A flaky test passed, though two of its runs had failed

**Found by.** A tester of the clients, from a lead of the tester of daily work.

**How it showed.** Eighty tests asked about two sources, and then tossed a coin. Five or six passed after a run that had failed, and none was called flaky.

**Cause.** A test that asks about two sources runs [under two orders](../translation-two-orders.md) of their times. If it failed twice while they were level, and passed in both orders, the level times got the blame. Chance does that once in 16 times.

**Fix.** It must fail nine times on level sources, and pass nine times under an order, in turn. The first run that breaks the pattern fails the test. Chance then gets through at most once in 262,144 times. No number of runs gives a proof. To fail all such tests would refuse those that rightly compare a built file with its source.

**Test.** `TestAFailureIsNotBlamedOnTimesAfterAFewRuns`.

**Cost.** A test that really fails only on level sources runs 18 times, where it ran four. No other test runs more often, but for a flaky one, which stops early.
