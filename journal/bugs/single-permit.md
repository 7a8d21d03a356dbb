# A second founding

This replaces the permits of [founding.md](../founding.md).

**How it showed.** Nodes ran from read-only files, and booted once before their volumes were mounted. They founded a second ledger and accepted a build. As each real disk came back, it gave way to that ledger. First files that were put back did the same.

**Cause.** The permit was in each scheduler's own file, and nothing can make that single-use. And a ledger gave way to any other of the same list that had a leader.

**Fix.** The one permit is `permit.json`, beside the operator's `client.json`. A command that uses that file asks every scheduler whether all nodes answer and are blank. It then removes the file, and only then gives the permit, to those very starts of the schedulers.
Each keeps it in its provenance file (now version 2) until its disk is trusted, so a loss of power during the first election needs no operator. A command that finds a ledger removes the file too.
`quarry up` removes it once the cluster is ready, since none of its nodes outlives it. Its permit for moved disks now also covers a minority of empty ones.

A ledger that has builds never gives way, not even to a newer list. That includes one from before ledgers had an identity, which is told apart by the term of its first entry.

**Tests.** `TestClusterIsFoundedOnlyOnce`, `TestLedgerWithBuildsNeverGivesWay` and `TestStormsOfUnmountedVolumes`. With a permit at every start, the storm loses a build at seed 2. The model forks with `FILE_PERMITS`, and not without.

**Wrong guess.** I first asked the applied state whether a ledger has builds. A follower that has lost power may hold them only in its log, and one gave way.

**Cost.** A new cluster begins at the operator's first command, not by itself. If that command dies between removing the file and reaching every scheduler, it takes `overrule`.
A scheduler that holds another ledger with builds stays out until an operator empties its directory.

**Limits.** An image of the operator's disk from before the founding holds a permit that works, if every node is blank again. [A copy of its files](permit-copy.md) does not.
A log of an earlier version that no longer knows its first term, or that came from a backup, cannot be told apart, and gives way as a fork does.
