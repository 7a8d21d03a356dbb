# How a scheduler rejoins with an empty, old or damaged disk

This design could fork the ledger. [old-disks.md](old-disks.md) says how, and what replaced it.

## The problem

Raft assumes that a member never forgets a vote or an acknowledgement. Take three schedulers: A and B commit an
entry, A is cut off, and B comes back with last hour's disk. B and C then elect a leader without the entry. Nothing on
B's disk shows that it is old. With the protection below switched off, 24 of 100 random fault histories fail.

## Options

**A new Raft id for each lost disk** (remove, learner, promote). Not built. It needs a leader in order to change the
membership, and it does nothing about an old disk, which is not known to be lost. Witnesses are needed either way.

**Static ids, and every start is amnesiac.** Chosen, because one path serves empty, old, damaged and healthy disks, and
every restart exercises it. A node takes no part until it has a *floor*: a term, and a log position below which it supports
no candidate. The floor comes from all its peers, or from the witnesses on the cache nodes.

The first sketch of this had five holes. All were found by argument, before there was code:

1. *Reading the witnesses is not enough.* B reads them, and only then does A's confirmation arrive there, resting on an
   acknowledgement that B has forgotten. Nor do witnesses know of votes in flight. So a node that relies on them first has
   them record the first term of a new *epoch* (the high 32 bits of a term). To all older terms the node is simply dead.
   Registering incarnations with the witnesses would fence acknowledgements, but not votes. Registering each candidacy
   would make every election depend on the caches.
2. *A majority of the peers is not enough.* With five schedulers, two may be wiped, and a third may not yet have seen
   the election that the node voted in. So all peers must answer, and answer again if one restarts meanwhile.
3. *A majority of the witnesses is not enough.* A write reaches W1 and W2, W1 is wiped, and the reader hears W1 and W3.
   So the reader waits 2 s for all of them, and only then settles for a majority that are not blank. One that is old and
   another that is down at the same time can still mislead it. That cannot be told from a power loss that one cache node
   did not survive, after which the cluster must start.
4. *Applied but unconfirmed entries can be lost.* Their holder then has a history that the group left, and Raft
   acknowledges appends below its commit index without looking. The follower now compares, and gives up its store.
   Witnessing before applying would prevent this, at the price of a second sync in series on every step.
5. *Removing and adding a follower* resets the leader's record of it, but in a group of two or four the quorum shrinks in
   between, and Raft commits at once. A stand-in member holds the quorum up.

The cost of the fence is one election when a scheduler restarts while another is down. In a group of three there is no
leader then anyway. In a group of five it deposes a healthy one.

[membership.md](membership.md) carries this over to a group whose members change.

## Damage

Pebble's checksums catch flipped bits. They cannot catch a manifest that has lost its last record, which looks like an
interrupted write: the newest table is forgotten and later batches are replayed over the hole. So each batch adds one to a
merged sum and also sets the expected count, and the two are compared at each start.

A failed write of the manifest makes Pebble end the process from a background goroutine, which a test of a full disk showed
by crashing. So the file system that Pebble is given waits for space, and a full disk becomes a slow one.

## Evidence

1,000 random histories (groups of 2 to 5; crashes, pauses, partitions, lost, repeated and late messages, empty and old
disks, one bad witness) confirmed 168,537 results under 9,532 leaders, and lost none.
`go test ./internal/ledger/replica -run Random -seeds 1000` runs them.

Seven bugs were then planted: no floor, no fence, no wait for the last witness, no comparison of histories, no sync, no
witnessing, no reset of progress. The first tests missed two, the fence and the wait, and so did 100 random histories. One
scenario healed its partition too early, and in the other the informed witness happened to answer first. Both scenarios were
corrected. Random faults alone do not find these races.
