# A rule that expires objects went unnoticed

**How it showed.** A SeaweedFS bucket that expired every object after a day was accepted. So was any rule that came after the start.

**Found by.** A tester with real servers.

**Cause.** The check went by one header, which SeaweedFS does not send, and only for the probe.

**Fix.** A node reads the bucket's rules at its start and every 10 s, and looks for that header in the answer to each upload. While there is such a rule it confirms no write, and `status` says that it cannot use its bucket.

**Tests.** `TestTheBucketsListOfRulesIsRead` and `TestARuleThatIsAddedLaterStopsWritesUntilItIsRemoved`.

**Cost.** A request every 10 s from each node.

**Limit.** On a server without the header, it takes the right to read the rules.
