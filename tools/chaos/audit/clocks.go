package audit

import (
	"fmt"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
)

// Clocks says how far the times that the cluster reports can be trusted. The zero value trusts them wholly.
type Clocks struct {
	// Skew is by how much any two clocks may differ, jumps aside.
	Skew time.Duration
	// Jumps, if set, says that a node's clock may be wrong by any whole multiple of it.
	// The client's must be steady, and within Skew of the others.
	Jumps time.Duration
	// Retention, if set, is the cluster's. Nothing is demanded of a build for longer than that after its submission.
	Retention time.Duration
}

// before reports whether one command surely ended before another began, also if they ran on different machines.
func (c Clocks) before(first, second record.Event) bool {
	if first.Site != second.Site {
		return first.End.Add(c.Skew).Before(second.Start)
	}
	return first.End.Before(second.Start)
}

// A span is a time by the client's clock.
type span struct{ from, to time.Time }

// correct takes the jumps out of a reading that was made during s. It never guesses: s must be shorter than
// one jump, so that at most one multiple fits. The result is then what a steady clock would have read.
func (c Clocks) correct(reading time.Time, s span) (time.Time, error) {
	if c.Jumps <= 0 || reading.IsZero() {
		return reading, nil
	}
	from, length := s.from.Add(-c.Skew), s.to.Sub(s.from)+2*c.Skew
	if length >= c.Jumps {
		return reading, fmt.Errorf("its recipe was under way for %s, so jumps of %s cannot be told from real time", length, c.Jumps)
	}
	offset := (reading.Sub(from)%c.Jumps + c.Jumps) % c.Jumps
	if offset > length {
		return reading, fmt.Errorf("no jump by a multiple of %s puts %s between %s and %s, when its recipe was under way", c.Jumps,
			reading.Format(time.RFC3339Nano), s.from.Format(time.RFC3339Nano), s.to.Format(time.RFC3339Nano))
	}
	return from.Add(offset).UTC(), nil
}
