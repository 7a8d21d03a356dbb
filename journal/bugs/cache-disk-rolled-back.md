# A cache disk that was rolled back unseen let an entry lapse for a silence

**How it showed.** An unreproducible output was on two nodes. One's disk was put back to an earlier image with no sign, and the other was silent for 60 s. The step ran again under a new identity, though the silent node had its output.

**Found by.** An audit of the journal, by reading.

**Cause.** The first node passed for [unharmed](lapse-beside-a-restart.md). That takes two faulty cache nodes at once.

**Fix.** Each receipt has the node's *tally*: its last pack's number and synced length. The ledger keeps each node's highest. It takes them from results, and for stamps from the end of a build and from pins.
The probe that tells a node that its new incarnation is recorded has that tally. By then no earlier receipt can count, and no new one has been given. A node that started with less is harmed, until it has read all peers' logs. It then numbers its packs past the tally, so its next restart is a plain one.

| what failed | why |
| --- | --- |
| Count only intact nodes | A dead node and a plain restart then fail builds, which is the bug that *unharmed* cured. |
| Have schedulers remember the log's length at its last checkpoint | This was the first fix. It missed the last 4 s, and a restart of all schedulers. |
| Tell the log's present length | Marks lengthen it without a sync, so a plain loss of power would pass for a rollback. |

**Cost.** A number in each receipt, in protocol 9. A result, a finished build and a pin write a small row for each cache node that has written since the last.

**Limit.** Builders of 0.8 pass no tally on, as a tester of the fix showed. Their entries are void once the cluster has protocol 9. That limit ended with protocol 10, whose schedulers admit no builder of 0.8, and its marked test went with it.

**Tests.** `TestNoEntryLapsesBesideASilentNodeAndADiskThatWasRolledBack` on real nodes, which lapses without the fix. `TestASchedulersTallyShowsADiskThatWasRolledBack` and `TestADiskThatWasRolledBackUnseenGivesNoGroundForALapse`.
