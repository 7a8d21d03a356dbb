// Package rejoin decides when a scheduler that has started may take part in Raft, and whom it may vote for. It has no I/O and no
// clock. test/spin has a model of this protocol.
//
// Raft assumes that no member forgets a vote or an entry. A lost disk forgets both, and an old image of a disk looks like an
// ordinary restart. The protocol makes up for that, and keeps this invariant: what a client was told is in the history of every
// entry that is committed in that term or a later one. It holds through any partitions, while a minority of the schedulers and
// one witness have lost their disks, or more witnesses whose disks show it. The witnesses are up to five cache
// nodes, or six in zones. Each records a term, a position in the Raft log, and a revision of the list of members.
//
// # Disks in doubt
//
// A disk is in doubt if it is empty, damaged, restored from a backup, or written under another cluster's credentials. So is one
// whose provenance file has another inode or time of birth than it records, or that is behind a bookmark in /dev/shm, or behind what
// another scheduler saw of it. The doubt is written down, and outlasts restarts. A scheduler in doubt casts no vote, and a
// witness in doubt counts in no quorum. Only catching up ends the doubt, and no timeout does. A node that starts removes the
// bookmarks of other nodes that have not run for a day and whose directories are gone.
//
// # A leader's ticket
//
// A leader that hears of a node's new start adds an entry to the log. Once that entry is committed, the leader holds a ticket for
// that start. The node's earlier life cannot have acknowledged the entry. So a majority that remembers follows this leader, and
// nothing that the node forgot can still decide anything. A leader needs a ticket to admit a scheduler, to refill a witness, and
// to count a witness. A leader that is cut off gets none.
//
// # Joining
//
// At every start a scheduler stays out of Raft until it has a term, at least as high as any in which a forgotten vote of its own
// could count, and a position, such that a log which reaches it holds what it may have acknowledged. It then votes neither in
// that term nor for a shorter log. It can get the two in these ways:
//
//   - By a leader's ticket. This is the usual way, and takes one commit. A disk in doubt votes once its log has that entry.
//   - From all peers: an answer from every scheduler, and from most witnesses. This is open to a disk in doubt only if the others
//     are too few to elect a leader. Enough witnesses must then vouch, or else every node must answer, and found.
//   - By a fence: a majority in touch with no leader, and enough witnesses. They record a new, higher term, so no earlier leader
//     can confirm through them. This is closed to a disk in doubt. They may have missed what a client was told, so it takes 50 s
//     of being in touch. A bookmark that the disk reaches shortens nothing, since the disk may have been on another machine since.
//   - Unchecked: a majority above doubt has been in touch for 51 s. This is closed to a disk in doubt.
//   - Overruled: a majority in touch, and an operator.
//
// A scheduler that joined in doubt, without a leader, must join again if it learns of a newer list of members before it has
// caught up.
//
// Enough witnesses are a majority that a leader has refilled since they started. Otherwise it takes one more, or an answer from
// all, because one may have an old disk.
//
// Whatever a witness says has happened, even if its disk is in doubt. So no scheduler votes for a log that ends before a position
// which a witness told it of, and none votes while a witness knows of a newer list of members. A list changes by one member at a
// time, and only after most schedulers and witnesses have the last. So removed members can make no quorum.
//
// # Founding
//
// Nodes that are all in doubt cannot tell a new cluster from one that has gone on elsewhere. So they elect only if every voter
// has been given a permit. There is one to found, in the operator's directory, and no copy of it works. An admin's command
// asks whether every scheduler and witness answers and is blank, removes that file, and only then gives the permit to those very
// starts of the schedulers. Each keeps it on its disk until it is trusted, so a founding outlasts a loss of power. A command
// that finds a ledger removes the file too. "quarry up" also gives a permit to go on with disks which were all moved.
//
// A new signing key's permit takes over a ledger that most voters bring along. No permit founds an empty ledger beside
// such a disk, or in a directory that has set one aside.
//
// An operator can still overrule empty disks. So each ledger also has an identity: the term of its first entry, which is random.
// Every message and attestation carries it. Once a node has applied an entry, it votes for no log of another identity, takes
// nothing from a node that has one, and raises the alarm. It never gives up a ledger that has builds. It gives up one that has
// none, and keeps it as a fork, if the other has a newer list of members, or the same list and a leader.
//
// # Commits that a follower sees
//
// Among three voters, a follower that hosts a cell applies an entry once its own disk and the leader's have it. It goes
// by the word of the leader's present start alone, so it takes for committed only what that leader would.
//
// # Telling a client
//
// A leader answers once the fact is committed, and is on every scheduler or known to most witnesses. If most witnesses have been
// silent for 10 s, the commit is enough to tell of a build's end. It is never enough to accept a build or to change the members.
// The leader's own disk always shows the fact as applied by then, so that it raises the alarm if another history lacks it.
//
// # The one case
//
// A disk image can be rolled back with no sign, while every node that knows better is out of reach. The schedulers then go on
// unchecked, and the ledger forks. Such a history begins in a random term, so it never shares one with the other. When they meet,
// both are kept and an alarm is raised. A scheduler that holds the other history keeps its store, and its vote, until the
// leader's checkpoint has arrived. So a fork puts no disk in doubt.
package rejoin
