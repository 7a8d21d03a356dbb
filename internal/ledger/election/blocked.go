package election

const (
	// blockedTicks are 3 s, which leave time for a hand-over first, and for a broken connection to be opened again.
	blockedTicks tick = 60
	// stuckTicks is how long the word that entries are stuck counts. It comes every other tick.
	stuckTicks tick = 4
)

// blockage measures for how long a leader's heartbeats have reached a majority while its entries have not. Its
// followers call no election then, and a hand-over needs those very entries.
//
// Only the time in which the connections are stuck counts. A link, a disk or a process that is merely slow can take any
// time over one entry, and so would depose one leader after another.
type blockage struct {
	commit     uint64 // the leader's last committed entry
	ticks      tick   // that have counted since it committed that
	stuckUntil tick
}

// NoteStuck says that the connections which carry entries do not work, to so many voters that the rest are no majority.
func (t *Timer) NoteStuck() { t.blockage.stuckUntil = t.Group.Now + stuckTicks }

// TickBlockage takes the index of the log's last entry. It reports whether this node has won an election but can commit
// nothing, and should resign. That loses nothing, even if no other can do better.
func (t *Timer) TickBlockage(last uint64) (blocked bool) {
	b, g, status := &t.blockage, t.Group, t.Node.BasicStatus()
	switch commit := status.GetCommit(); {
	case status.Lead != g.ID || commit != b.commit || commit == last:
		b.commit, b.ticks = commit, 0
	case g.Now < b.stuckUntil && g.Most(g.Members, g.Hears): // Raft itself deposes one that hears no majority
		b.ticks++
	}
	if t.narrow() {
		return b.ticks > narrowFactor*blockedTicks
	}
	return b.ticks > blockedTicks
}
