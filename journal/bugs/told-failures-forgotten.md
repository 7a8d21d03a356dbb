# After a failover a build succeeded, while its events said that a test had failed

**Found by.** The tester of the promises.

**How it showed.** With `--keep-going`, the next leader ran a failed flaky test again. The command exited with 0.

**Cause.** A running build's failures were only in the leader's memory, and the client dropped any second end of a step.

**Fix.** Before a leader sends the event of a failure, it records that in the build, by the fact `FailuresTold`. The next leader answers the step with it. Its evaluation also passes over an entry that another build has made since. Having the ledger fail every such build was rejected: the failure of a rerun is rightly excused if the lost bytes come back.

**Cost and limits.** A commit before such an event. Past 16 MiB for a build, only the start of each message outlasts the leader. Until the protocol is 9 nothing is recorded. Wherever an outcome still changes, the client writes a second start and end.

**Tests.** `TestAFailureThatWasToldOutlastsTheLeader`, `TestAChangedOutcomeIsWritten`.
