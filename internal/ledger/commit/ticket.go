package commit

// A Ticket proves that a leader has had a majority since it heard of some start of a node. It is
// an entry that the leader sent to nobody before then, so no earlier life of that node has acknowledged it.
type Ticket struct {
	// Incarnation is the start that the ticket is for, or 0.
	Incarnation uint64
	// Index is the entry that must be committed.
	Index uint64
}

// Issue starts a ticket, unless there is one for that incarnation. last is the end of the log that has been sent.
func (t *Ticket) Issue(incarnation, last uint64) {
	if t.Incarnation != incarnation {
		*t = Ticket{incarnation, last + 1}
	}
}

// Proven returns the incarnation once the entry is applied, and otherwise 0.
func (t Ticket) Proven(applied uint64) uint64 {
	if applied < t.Index {
		return 0
	}
	return t.Incarnation
}
