# Usage forgets the steps from before a failover

**Found by** a tester of the dashboard. It is open.

**How it shows.** A step fails, its build keeps going, and the leader is killed. The build's page has the failure, and Usage does not.

**Cause, as read.** Not traced. Usage counts a build's steps at its end, and the first leader's timings are gone by then.

**A fix to try.** Count the failures that the ledger has for the build too.

**Test.** `TestUsageHasTheFailuresFromBeforeAFailover` is marked.
