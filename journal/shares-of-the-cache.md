# Shares of the cache

**Problem.** One build wrote 800 MB to three nodes of 400 MiB. It failed, and so did another user's accepted build of 5 MB. Every later build was refused for a week, even one that was all hits. Nothing may be dropped, so the flood has to be stopped before the room is gone.

## Who counts

| option | verdict |
| --- | --- |
| The ledger sums each result's outputs by user | It learns of bytes after they are written, so one step with a huge output gets past it. It cannot tell new bytes from ones that were there, or know their compressed size. It never sees sources. And it adds work for each step to the loops that are being relieved. |
| The cells count, and tell the leader | The same, with a sum across cells. |
| **Each cache node counts what it writes** | Chosen. It knows all three, and decides at the write. A lease names its user, and the leader reads a list of refused users from the probes that it sends anyway. |

At first a node saved only sums by user and stamp, every 5 s. That had two holes. A node that was killed every 3 s counted nothing. And bytes that a later build kept alive counted to nobody, so a user who repeated a flood's hits could add two thirds of what was left each week.

| option | verdict |
| --- | --- |
| Save the sums more often | It narrows the first hole, and leaves the second. |
| Charge whoever raises a stamp | The first charge cannot be taken back, since nobody knows whose it was. |
| The user in each entry of the index | It changes the formats of packs and segments, and a bucket has neither. |
| **A log of each write, with a file for each stamp** | Chosen. It costs 40 bytes a blob, and one `write` without a sync. A collection sifts the files that its horizon has passed. A note of the sums keeps a start short. |

In a bucket nothing is sifted, since that would take a request for each blob. Bytes count there until their first stamp is collected.

A writer sends two copies, and repair makes the third. I first meant to multiply by 1.5, but that charges one large blob too much on two nodes, and nothing on the third. So a node remembers who added its recent blobs, and its peers read that with its log. A node that is filled anew knows nothing of older blobs, so it stops a flood later than the others do.

## When a user is refused

An equal share is the node's room divided by the users who have bytes in it. To keep every user's share free would hold CI to a hundredth of an empty cache, if it has 99 colleagues. So a user must also have more than α times what is free, which is how switches share their buffers among ports. That refuses the largest first, and the next only as the room shrinks further.

| α | one flood leaves | a user who rightly adds 80% needs a cache of |
| --- | --- | --- |
| 1 | half | 1.8 times what is stored |
| **2** | a third | 1.4 times |
| 3 | a quarter | 1.27 times |

That alone was not enough. Of three users, let one have its third already. A flood then stopped at 4/9, and left the last user 2/9. So a write beyond a share must also leave what any one other user, or a newcomer, still lacks of a share. That holds one of two users to half, which had been a special case. These figures are computed.

New builds are judged without the room that is kept for accepted ones, and accepted builds with it. So a user is refused some time before any of that user's builds fails.

Judging a large blob piece by piece brought a regression: the only user of empty disks of 100 MiB could no longer put a file of 88, which 0.9 took because it judged only the start. Such a file may now end in the kept room, as far as that user's accepted builds could go. With a second user, each piece is still judged as before.

**What no rule can give.** A user who is alone may fill the cache, and the others cannot all fill their shares after a flood. [Here is the proof](bugs/shares-already-taken.md).
I also thought of dropping a flood's third copies, which no promise needs. That frees a third of its room, where a newcomer needs half.

## Failing

A full node makes a writer wait for a minute, twice, since room may come. A share comes back only with collection, so that refusal fails the step at once. The step may be shared, so the report names the user, only that user's builds fail, and it runs again for the others.

## The short cache

`load short-cache` plays two weeks in 160 s, with real builders and clients on three cores. Each node has a tmpfs of 400 MiB, which is half of what a week needs. Nine engineers store a fifth of the bytes, and CI the rest, with `--retain` for a day. After the first week one more user floods. These are single runs.

| builds refused or failed | engineers' | CI's | the flood's |
| --- | --- | --- | --- |
| at first | 451 of 1,280 | 800 of 1,280 | 542 of 548 |
| with smaller packs | 0 of 1,280 | 647 of 1,280 | 569 of 576 |
| again just before 0.10, on a busy machine | 0 of 1,280 | 712 of 1,280 | 604 of 610 |

At first the disks filled to the last byte, and stayed so for a minute. I suspected the counts, but they were right. `--retain` mixes blobs of two lifetimes in one pack, and a pack is deleted only after its living blobs have moved. One period's pack had 80 MiB, and the reserve for that move is 20. So a pack now ends at a fortieth of its disk, which changes nothing from 10 GiB on.

CI is refused half of the time, since it has added most. And the result depends on the mix: a flood of an empty cache takes two thirds for a week, so engineers who need more than the last third would be refused.
