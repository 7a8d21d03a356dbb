package disk

import "math"

func tallyOf(pack, synced uint32) uint64 { return uint64(pack)<<32 | uint64(synced) }

// Tally returns how far the packs are durable. That is past every blob and stamp that the store has confirmed.
func (s *Store) Tally() uint64 { return s.commits.tally.Load() }

// StartedBehind reports whether the disk lacked a tally that it gave before this start. It was lost or rolled back.
func (s *Store) StartedBehind(tally uint64) bool { return s.commits.opening < tally }

// Overtake makes later tallies higher than one that the disk started behind. That holds from the next checkpoint on.
func (s *Store) Overtake(tally uint64) {
	_ = s.withTurn(func() error {
		s.endPack()
		s.commits.lastNumber = max(s.commits.lastNumber, min(uint32(tally>>32), math.MaxInt32)+1)
		return nil
	})
}

// findTally follows the replay. A last pack that is gone had ended, so it may have had any length.
func (c *committer) findTally() {
	c.opening = tallyOf(c.lastNumber, math.MaxUint32)
	for id, info := range c.packs {
		tally := tallyOf(id.number, info.Synced)
		if c.tally.Store(max(c.tally.Load(), tally)); id.number == c.lastNumber {
			c.opening = tally
		}
	}
}
