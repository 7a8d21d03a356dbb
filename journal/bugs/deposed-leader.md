# Status named a deposed leader, and why blamed an unread file

**How it showed.** A leader whose disk was full went on saying that it led, and `status` believed whichever claim came last.

**Cause.** The client waited for followers to second a claim, but followers never named a leader.

**Fix.** A claim has its term, and a follower says whom it follows. The client takes the latest claim, unless half of the voters have left that leader.

**Also.** `why` knew what an earlier run had looked at only if that run had an entry. It now takes a failure's observations too. A failure that has none, such as one past 1 MiB, is still compared by all its inputs.

**Tests.** `TestStatusNamesNoDeposedLeader` and `TestWhyBlamesOnlyWhatAFailedRunLookedAt`.

**Cost.** None known.
