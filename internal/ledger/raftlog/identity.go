package raftlog

import "github.com/quarrylabs/quarry/internal/ledger/disk"

// An Identity tells apart ledgers that were founded separately. It is the term of the first entry that a
// leader wrote, which is drawn at random. It is 0 if there is no such entry, or an earlier version stored it.
type Identity uint64

var identityKey = disk.MetaKey("identity")

// Differs reports whether two ledgers are known to be different ones.
func (id Identity) Differs(other Identity) bool { return id != 0 && other != 0 && id != other }

// Identity returns that of the log. It may change until its first entry is committed.
func (l *Log) Identity() Identity { return Identity(l.identity) }

// Founded returns the identity once an entry has been applied, and until then 0.
func (l *Log) Founded() Identity {
	if l.At(l.applied).Unwritten() {
		return 0
	}
	return l.Identity()
}

// Unrelated reports whether this log has applied an entry, and is known not to be of the ledger with that identity.
func (l *Log) Unrelated(other Identity) bool {
	if l.identity == 0 && other != 0 && l.At(l.applied).Unrestored() {
		return l.Lacks(Position{Term: uint64(other), Index: 1}) // an earlier version stored it
	}
	return l.Founded().Differs(other)
}

// Unwritten reports whether a log that ends here has no entry from a leader.
func (p Position) Unwritten() bool { return p.Index == 0 || p.Restored() }
