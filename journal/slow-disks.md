# A leader whose disk is slow

**Outcome.** A leader hands over when its syncs have taken 50 ms or more in each of five seconds, and another scheduler's take a fifth as long. `quarry status` names such a disk on any scheduler.

## The problem

A build of four trivial steps waits for about ten syncs of the leader's disk. With syncs of 0.6 s it took 7 s in place of 0.2, and a third of the builds were refused. Nothing showed why. A disk that hung for 3 s cost less, since that caused an election. The judge of `ledger/succession` compared links, but not disks.

## What to measure

A wrong hand-over costs every build in flight a moment, and on one machine all schedulers share a disk whose speed changes from second to second. So the measure must not single one out by chance. These were reasoned, and only the last was built.

| measure | why not |
| --- | --- |
| The last sync, or a moving average | One burst of other writes would move the lead. |
| The median of the last 16 syncs | The leader syncs more often than a follower does. After a burst, its 16 are all slow while a follower still has quick ones, and an idle cluster stays that way. |
| The quickest sync of five seconds | It misses a disk that is throttled, whose syncs are quick and slow in turn. |
| **The mean of each of the last five seconds that had a sync** | Chosen. A disk is slow if all five are. It is compared with the mean of another's five, so one quick second does not make that look sound. |

Followers write the same entries, so they need no probe. Schedulers of 0.9 give no figure, and so never count as quicker.

## No going round

The lead's own writes may be what slows a disk. The heir would then turn slow, and the last leader's disk would look quick again. So a scheduler whose disk was slow while it led is not given the lead for this reason for ten minutes. And a leader with a slow link does not give way to a scheduler that loses more by its disk.

## The check

With only the leader's syncs delayed by 0.6 s, the lead moved, and the median of the builds from 20 s on was under 3 s. The simulator has no judge of fitness, so the rules have tests of their own in `ledger/succession`.
