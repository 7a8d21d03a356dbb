# How the schedulers and witnesses change

## The problem

[Every start is amnesiac](ledger-rejoin.md): a node takes a floor from *all its peers*, or from *the witnesses*. Both were constants.
Once they can change, an empty or old disk also forgets who they are.

A, B and C grow to five while C is cut off. A and B then come back with old disks and their first files: a minority of five, so within
the promise. All three agree that the group is A, B and C. Each hears from all its peers, and they elect a leader that lacks
everything since. No disk among them shows that anything is wrong.

## Options

**Raft's own configuration entries.** Not built, after reading etcd raft 3.7.0. It switches when an entry is *applied*. That is safe by
two rules: a leader turns a second pending change into an empty entry (`pendingConfIndex`), and a node does not campaign over a committed
change that it has not applied (`hup`). Both assume that a node knows what it once knew to be committed. We store no commit index, and an old
disk would take it back anyway. Worse, an applied entry can be lost here until it is confirmed, so two groups could each hold a "revision 1".

**Joint consensus.** It allows several changes at once, which nobody asked for, and has the same trouble with old disks.

**A list that does not follow the log.** Chosen. The list is decided as an ordinary fact. The leader switches only after `Confirm`, and then
the list spreads by gossip: a node takes any newer one at once, wherever its log ends. Raft never sees a configuration entry. The leader
calls `ApplyConfChange`, which only edits the tracker and counts the commit again. Any other node makes a new `RawNode`, because that recount would let a
deposed leader commit with acknowledgements that it gathered under the old list, and because a jump of two voters makes `ApplyConfChange` panic.

## Why it is safe

1. *A revision has one list.* Only confirmed lists circulate, and what is confirmed is never lost. So a list can be taken from any peer, file or
   disk, and clients need only compare numbers.
2. *Neighbouring majorities overlap.* A revision changes one vote or one witness. "The first five cache nodes" would swap two when one of six
   leaves, so the witnesses are named, and the leader adds one in a revision of its own, once that node answers.
3. *No majority is two behind.* Revision r+2 is proposed only after most voters have r+1 on disk, and nodes of different revisions exchange no
   Raft messages. So r can elect and commit nothing by then. The entry for r+2 is committed under r+1, and carries all earlier ones with it.
4. *A node that forgets is at most one behind, or gets no floor.* Before r+2, most witnesses of r+1 also record "r+1", with the leader's term and
   position. They overlap every majority of r's witnesses. A witness that holds a later revision takes nothing from the caller, and the caller
   stays out until it is given the list. The witnesses get the number only *after* most voters have the list, so someone can give it.
5. *One behind is harmless.* The voters of r+1 are all members of r, since a newcomer is first listed without a vote, and the leader is in both,
   since it hands over before it is removed. So "whoever counted on me is among my peers" still holds. A fence at most of r's witnesses
   blocks most of r+1's.
6. *The witnesses' hand-over is rule 4.* The call that records the revision also records the term and the position. If a fence gets there first, the
   call fails and the leader falls. If it comes later, the fencing node sees the revision.
7. *A newcomer founds nothing.* Its file is written after it is listed, and gives it no vote.

"On every scheduler", the shortcut of `Confirm`, counts learners too. Otherwise an entry on four voters, unknown to the witnesses, could be missing
from a majority of five: the newcomer and two lost disks.

## What is left open

[old-disks.md](old-disks.md) has since replaced the waits in this section.

Rule 4 needs the witnesses at every start, also when all peers answer. But builds must end while the cache nodes are down, and a test demands that a group
starts without any. So the wait is bounded: until all answer, 0.5 s if most have, and 2 s otherwise. In the story above, if A, B and C also reach
no cache node and no other scheduler, they do form a group. It cannot be told from a first start. They keep asking, and stop at the first
answer. A node that then learns it was two behind sets its store aside, because its entries may have the very terms and indexes of the real ones.
If it restarts in between, it no longer knows to do so.

Such a group could at first *accept* a build, and lose it. It passes `Confirm` by the shortcut, "on every scheduler", and an old disk still has the
incarnations that a client's receipts name. An acceptance now also waits until most witnesses have answered the leader *in its term*: "since it started"
would let C through, which was only cut off. That is one round trip a term, and a submission needs cache nodes anyway. The group can still say that it knows no
such build, or fail one for want of a cache, since those answers must not wait for cache nodes.

A newcomer takes a floor like any node, since it may have been promoted and forgotten it. If a voter is dead it needs the fence, so
adding beside a dead scheduler costs one election.

## Handing over

Raft drops proposals during a transfer, and ends a failed one silently. Our contract is "applied, or else the term ends", so the replica holds
them back until the transfer is over. From the old leader's stop to the new one's first applied entry, on loopback on a busy machine
(`go test ./internal/ledger -bench 'Failover|HandOver'`, two runs of 15):

| | ms |
| --- | --- |
| the leader closes its connections | 31, 36 |
| it hands over first | 6.1, 5.7 |

The gain is smaller than I expected, since a closed connection already starts an election at the next tick. The timeout of 0.6 s was paid only
when the machine went down before its close arrived.

## Evidence

400 random histories that also add and remove schedulers and witnesses, and hand over, confirmed 152,038 results under 16,705 leaders and 44,094 lists,
and lost none. Every node keeps its first file, and removed ones are restarted and wiped too (`go test ./internal/ledger/replica -run WhileMembers -seeds 400`).
1,000 storms of the simulator, with 4,000 changes of schedulers among 6,440 faults, broke no promise (`go test ./test/sim -run ChangingSchedulers -seeds 3000`).

Nine bugs were then planted:

| bug | caught |
| --- | --- |
| ignoring the witnesses' revision; switching before `Confirm`; not waiting for most voters; nor for most witnesses; no check of the new majority; proposing during a transfer | by the first scenarios |
| Raft messages across revisions | by a scenario written for it |
| keeping a history from an outdated list | once its scenario wrote one entry, not 30: the longer log gave itself away |
| counting a peer's answer from an older revision | no. A peer that answers has seen our list, unless we took a newer one since asking. The check stays, on argument alone |

The 12 random histories that run by default caught none of the nine. As before, they find slips, and the races need scenarios.

One history in about 800 never converged, and its seed did not replay. With shorter histories it came within 20 s, and a dump showed a healthy group
with a newcomer that the test had not started: a list decided during the faults had come into force after they ended. The test now starts it, and 4,000 short histories pass.
