# The ledger

## What its bugs taught

- **Raft assumes that no disk forgets, and disks do.** Rot, an emptied directory, a copy and a rollback each lost accepted builds until a scheduler had to show that it had caught up.
- **An error is not an answer.** A store that could not be read was taken for a missing entry, a failed write for damage, and rot for a torn write.
- **A heartbeat proves only that small packets pass.** Leaders stayed on links that dropped large ones, or carried almost nothing.
- **Most stalls were in the way out of trouble:** rejoining, overruling and removing. Those paths need the simulator more than the usual one does.
- **A copy in memory cannot prove that something is absent.**

## The bugs

| bug | cause or cure |
| --- | --- |
| [A recorded step ran again](../recorded-step-runs-again.md) | A want carries the index at which it was absent, and the hot set knows how far back it is complete. |
| [A quarantine missed what a wrong clock had recorded](../quarantine-under-wrong-clocks.md) | Rules go by the ledger's stopwatch, and spare nothing before a break. |
| [One flipped bit lost accepted builds](../ledger-rot.md) | Pebble took rot for a torn write, so a watermark now says what was durable. |
| [A build's record named an image that its result was not of](../restart-after-the-result.md) | A restart crossed the result, so a result now names its images. |
| [A second founding](../single-permit.md) | The permit left the nodes' files for the operator's directory, and a ledger with builds never gives way. |
| [The two guards of the one exception](../answers-without-witnesses.md) | Witnesses cut the 50 s short for answers that they had missed, and a fork could raise no alarm. |
| [Rot on the leader made `wait` exit with 1](../store-errors.md) | A store's error reached the client as an answer. |
| [A bad checkpoint wiped a sound follower](../bad-checkpoint.md) | Pebble copied an empty manifest, and the follower swapped it in unseen. |
| [Catching up never ended at 10 Mbit/s](../slow-checkpoint.md) | Chunks were asked for again faster than they could arrive. |
| [A leader whose large packets were dropped](../large-packets.md) | Heartbeats passed for a working link. |
| [Six ways to have no leader beside a connected majority](../stuck-beside-a-majority.md) | Small faults in rejoining, overruling and removing. |
| [Schedulers behind 32 kbit/s kept no leader](../slow-followers.md) | Idle traffic alone filled such a link. A scheduler now notices, sends less and bears more silence. |
| [A ledger that could not be read for a moment failed builds](../unreadable-ledger.md) | A store's error ended an evaluation, and so the build. |
| [A copy of the permit founded a second ledger](../permit-copy.md) | The permit now names its own inode. |
| [`quarry up` offered its permit only once](../up-offers-once.md) | A stall of 10 s during the founding left it waiting for ever. |
| [A scheduler that returns rolled back to its former machine](../moved-scheduler.md) | That machine's bookmark let it skip the 50 s. Now no restart does. |
| [Gaps in the ledger's tests](../ledger-test-gaps.md) | Barriers that no test ran, seeds that no longer replay, and an excuse for half the runs. |
| [The look around passed the minute under load](../look-around-under-load.md) | It counts dropped ticks too. |
| [A leader behind a slow link stayed](../slow-leader-stays.md) | Recovered followers passed for slow, and giving way needed news over that link. |
| [The look around went on without a majority](../lag-without-a-majority.md) | Dropped ticks count only while one is in touch. |
| [A copy of hard links destroyed the original's ledger](../copy-of-hard-links.md) | A node refuses to run on it. |
| [`overrule` lacked the present members](../overrule-without-the-list.md) | The cache nodes give the list. |
| [No build was accepted after an overrule](../overrule-kept-an-old-list.md) | The leader records the list in force again. |
| [A scheduler was removed beside a dead disk](../removal-beside-a-dead-disk.md) | The voters must first store an entry. |
| [A flipped bit in a version kept a node from starting](../rotten-version.md) | A file with a right checksum of version 1 counts as damaged. |
| [Open: a quarantine reaches back over an election](../quarantine-reaches-back.md) | The stopwatch does not count time without a leader. |
| [A follower that lagged reran a test until the build failed](../lagging-follower-reruns-for-reports.md) | It waits for its copy of the ledger |
| [A change of key set every ledger aside](../new-key-sets-ledgers-aside.md) | The majority took itself for the stray. |
| [An overrule dropped the ledger that it named](../overrule-drops-the-named-ledger.md) | The request names the log. |
| [A new key beside an empty disk got no leader](../new-key-beside-an-empty-disk.md) | An empty scheduler hears anybody. |
| [An image of an unused permit founds a second ledger](../image-of-a-permit.md) | A permit lasts a week. Within that, nothing tells it from a first start. |
| [Failed syncs deleted an intact ledger](../failed-syncs-delete-the-ledger.md) | A failed write is no damage |
| [`overrule` did not say that pins and quarantines may be lost](../overrule-names-too-little.md) | It does. |
| [A new key founded an empty ledger on empty directories](../new-key-founds-an-empty-ledger.md) | `--members` writes a permit that only takes over |
| [Open: a rollback that nobody sees](../unseen-rollback.md) | No design can tell it from a restart. |
| [Three packages' tests failed on an overloaded machine](../tests-at-load-400.md) | One race in a test is mended. The rest is put down to the load. |
| [A test's slowest link stood still](../crawling-link-stood-still.md) | It now has small packets. |
| [A long answer on a slow link was given up, or begun again](../slow-answers.md) | The kernel's count of bytes shows that it moves, and stand-ins that are no quicker are called off. |
| [Partly open: a transfer stayed on a slow way](../slow-way-kept.md) | Stand-ins that are somewhat quicker stay, and an answer leaves a link that drops packets. |
| [A distant leader did not give way after a failover](../distant-leader-stays.md) | Distance passed for a link that is full of work. |
| [A stopped relay cost 40 s](../stopped-relay.md) | A relay's acknowledgements count only while every voter speaks. |
| [A restore into files from `init --members` got no leader](../restore-with-changed-members.md) | refused by name |
| [Each difference wrote a build's failures again](../differences-rewrite-failures.md) | A record is stored without its told failures |
| [A leader that could commit nothing kept the lead](../leader-that-commits-nothing.md) | It resigns after 3 s of stuck entries, however the others are placed. |
| [A key went back to the build that `--again` had replaced](../key-goes-back.md) | Its row outlasts the first build. |
| [One of several orders at once waited a minute](../two-orders-hang-one.md) | It waits for its own fact, and not for the state to show it. |
| [A late copy of `unpin` removed a later pin](../late-copy-undoes-a-later-command.md) | The leader turns away a copy that has been overtaken. |
| [A refused build was accepted afterwards](../refused-build-accepted-later.md) | A refusal also ends the earlier copies. |
