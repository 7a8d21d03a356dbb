# Pages and logs showed a step as the ledger had it

**How it showed.** A step that had failed in a build that went on was "waiting". One whose builder had died was "running". A check's step showed the first run as its own. Links went by name, a build's conflicts included another's, only one failure was shown, a drained builder's slots counted, and a dead cache looked like a silent leader.

**Cause.** A query knows only the ledger, which has no failure until the build ends, and no rerun at all. The log's stream said nothing when an attempt was lost. A question waited for the cache as long as a build does.

**Fix.** The leader lays its own failures and timings over a query's lines, for `logs`, `steps`, `why` and the pages alike. The stream says when a step waits, and when the first run's log begins.
A question gives up once every cache node is dead, and no question holds a browser's connection for more than 9 s. A build's record says which conflicts it came to.

**Wrong guess.** A test that waited in vain for the dead cache's message showed another bug: an error page never changed its text.

**Tests.** Those in `test/dashboard/truth_test.go`, and `TestAQuestionNamesADeadCache`.

**Cost.** Each question about a check's step goes through all its spans. Not measured.

[The reruns before a failover](reruns-after-failover.md) needed more.
