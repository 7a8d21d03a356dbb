# Loss of power, and jumps of the clock

## The question

A kill keeps the page cache, so it tests no sync. Power was last cut [under the third version](past-checks.md). Since then the cache has moved its index and cursors to disk,
the ledger [waits once for a commit](one-wait-a-commit.md), builders are guarded, and a write waits for two zones.

Do the promises hold under load when single machines, a zone, or all machines at once lose power, and when their clocks jump both ways? That is: is each accepted build kept, does each end,
can all its outputs be fetched, and does no entry change? And do they hold while old builds are collected and credentials are renewed?

The same virtual machines are to answer two smaller questions before the runs on 1,000 builders. Do twenty guarded builders work on one machine of 8 cores? How many checkouts a second can one client machine submit?
