# Beside a very large build, a failover left steps that nothing could stop

Found by the simulator, once it drew builds whose wants overflow the leader.

**How it showed.** A build was cancelled or superseded at about the time of a failover, while another had no room to state all its wants. The ended build's steps ran on. A higher priority could also wait behind adopted batch steps. Over a third of the first 100 seeds failed so.

**Cause.** A new leader spares every adopted step that nobody has asked for, until all inherited builds have stated everything. It did not know whose such a step is.

**Fix.** A lease names a build that needs it. The builder is told of another when that one leaves, or one of a higher priority joins. An unclaimed step stops after 10 s if all those builds have ended, and otherwise counts at their priority. Builders of 0.8 keep both fields already. A lease from a leader of 0.8 names nobody, and is spared as before.

**Tests.** Those in `internal/dispatcher/owner_test.go`, and `TestStormsOfOverflowingBuilds`.

**Cost.** About 30 bytes in each lease. If a step's owner ends during the failover, and a large build that shares it has no room to say so, the step is stopped and runs again later.
