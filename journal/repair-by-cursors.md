# Repair by stored cursors, and surplus copies

**Problem.** At each start and each change of members, a node read every peer's whole log. After a start it also asked all nodes about each blob that it did not own, in case it had stood in for an owner. That is blobs × nodes².

## Options

| | placement groups, each with a log | **one log, filtered by the node that lists it** |
| --- | --- | --- |
| copies that move at the upgrade, 12 or 24 nodes | 75% or 88%, so up to 1.75 or 1.88 times the disk meanwhile | none |
| listed to add or replace a node | its share, once for each other holder | the same |
| listed after a restart | what it missed | the same |
| log that each node reads when one of 24 is added | the groups that move: 4% | all, once for each peer |
| cursors | groups × 2 | one for each peer |
| a stand-in's copy | needs a rule of its own, since it is outside the group | claims, below |

Groups save local reading at a change of members, and cost every existing cluster a move of most of its data. The network sees no difference. So placement stays by blob.

## How it works

- A query carries the asker's *share*, which says what it owns, and how far it had come under its last one. The page has only what it owns and has not had.
- Cursors are kept in the index's [checkpoint](cache-index.md). So an old disk has old cursors, and an empty or doubted one has none.
- A position counts within an *epoch*, which is one opening of the disk. A checkpoint says how far each past epoch agrees with it. A cursor into a history that was rolled back falls to that point, or to 0.
- A query is also a *claim* to hold that share up to there. A node that may have lost copies is told only of blobs that owners in two failure domains have not claimed, and takes a census of those as before.
  Claims are not stored, since an old one could outlive the disk that it spoke of. After all nodes restart, the first pages may be doubtful, so they are short.

## Surplus copies

A node sheds a copy once all three owners vouch for theirs, each under the same revision, and only for what it owns itself. `repair/surplus.go` has the argument. [Two races](changing-caches.md#surplus-copies) had ruled this out:

- *A reader asks the owners before they copy, and the old holder after it sheds.* With over three nodes a miss now needs a second pass, which doubles its cost. A delay would not do, since a reader can be paused.
- *A drain counts a copy that is then shed.* A first scan now counts only once the peer has the new list, and so has stopped vouching under the old.

A large blob's room is free at the next collection. A pack is rewritten once a quarter of it is dead, or a sixteenth on a disk that is nearly full. So a thirteenth node frees little of the others' packs before they age.

## Figures

Twelve nodes, 40,000 blobs of 1 kB, bytes that cache nodes sent, single runs. Twice the idle rate is taken off, which flatters each figure by 1 to 2 MB.

| | must move | before | now |
| --- | --- | --- | --- |
| add a node | 9.2 MB | 105 MB | 12.0 MB |
| replace a disk | 10 MB | 53 MB | 11.6 MB |
| restart, by SIGTERM | 0 | 42 MB | nothing beyond that allowance |
| restart, by SIGKILL | 0 | | likewise |

I measured adding a thirteenth node again before 0.10, beside 0.9, in single runs. This counts all bytes on a loopback of its own, with TCP's headers and the command's own calls, less the idle rate once.

| | must move | 0.9 | 0.10 |
| --- | --- | --- | --- |
| 40,000 blobs of 1 kB | 9.2 MB | 14.0 MB | 14.2 MB |
| 8,000 blobs of 25 kB | 46.2 MB | 53.5 MB | 51.1 MB |

The overhead is about 350 bytes for a blob that moves: three listings, the newcomer's own log, and the three owners' word. That is 0.3% of an average blob of 125 kB.

**At 100 million blobs a node and 24 nodes (worked out).** Adding or replacing one moves about 12 TB before compression, and 35 GB about them.
To replace a disk, each peer reads its log of 6.4 GB once. When members change, it does so for each peer and once for surplus: 160 GB, which is 20 minutes of a disk at 125 MiB/s if none is cached.
The newcomer's own disk needs 25 hours for its share, or 5 if that is compressed to a fifth. A change that moves little, such as a node that is back from absence, pays the same reading. That is where groups would win.

## What went wrong

- A restart still cost 3 MB, and adding a node 21. Each follower's first query was a zero value, with no share or cursor. The simulator has its own loop, and could not show it.
- A mark ends a blob's entry and is not synced. A crash could bring the entry back behind a cursor that had skipped it. So a walk lists such an entry until the mark is in a checkpoint.
- A shed copy came back in the same way, and could then get a receipt that no follower heard of. The test of crash histories, whose disks are not seeded, failed in 4 runs of 13 for that. A walk now lists such a copy as it does a marked one.
- Those two special cases left three holes: a collection cut either entry off the log's front before its checkpoint, a copy was dropped as unreadable, or one expired. A follower passed, the node crashed, and the copy was back behind the cursor.
  So one rule replaced them (`disk/eclipse.go`): **a walk lists every entry that a checkpoint on the disk may have alive**, whatever ended it. That costs a bit for each entry that ended since the last checkpoint.
  Only a copy whose bytes are proved bad is left out, since followers would wait for it. `TestNoCursorPassesACopyThatACrashBringsBack` failed in all four ways before. Random histories did not find them, even with a follower in each collection.
  Not chosen: a synced record for each ending (a new format, and a full disk cannot write it); a walk that waits for the checkpoint (4 s of lag); a new epoch at each ending (a crash then costs a listing of the whole log).
