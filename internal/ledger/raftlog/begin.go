package raftlog

import "github.com/quarrylabs/quarry/internal/ledger/disk"

// restoredTerm is above any that a group reaches from an empty log, so Raft takes no such log for a restored one.
const restoredTerm = 1 << 48

// BeginRestored gives a disk that has no log one whose entries, up to an index, have all been discarded.
func BeginRestored(d *disk.Disk, index uint64) error {
	batch := d.NewBatch()
	batch.SetNumbers(voteKey, restoredTerm, 0)
	batch.SetNumbers(baseKey, restoredTerm, index)
	saveEnds(batch, []Position{{}}) // no earlier term is part of this history
	return d.Commit(batch, false)
}

// Restored reports whether a log that ends here came from a backup, and no leader has added to it.
func (p Position) Restored() bool { return p.Term == restoredTerm }

// Unrestored reports whether an entry is of a history that began without a backup.
func (p Position) Unrestored() bool { return 0 < p.Term && p.Term < restoredTerm }
