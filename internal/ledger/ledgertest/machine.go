package ledgertest

import (
	"strconv"
	"time"

	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/ledger/stopwatch"
)

// A Machine is a provenance.Machine for a disk in memory, and a stopwatch.Clock.
type Machine struct {
	// Authority names its cluster.
	Authority string
	// Time gives its uptime. If nil, none passes.
	Time     func() time.Duration
	anchor   stopwatch.Anchor
	copies   int
	bookmark provenance.Bookmark
}

// Reboot forgets the anchor and the bookmark, so that an image of the disk goes unnoticed.
func (m *Machine) Reboot() { m.anchor, m.bookmark = stopwatch.Anchor{}, provenance.Bookmark{} }

// CopyFiles makes every file look like a copy of itself.
func (m *Machine) CopyFiles() { m.copies++ }

// Cluster implements provenance.Machine.
func (m *Machine) Cluster() string { return "simulated" + m.Authority }

// Identify implements provenance.Machine.
func (m *Machine) Identify(string) string { return strconv.Itoa(m.copies) }

// Remember implements provenance.Machine.
func (m *Machine) Remember(bookmark provenance.Bookmark) { m.bookmark = bookmark }

// Recall implements provenance.Machine.
func (m *Machine) Recall() provenance.Bookmark { return m.bookmark }

// Uptime implements stopwatch.Clock.
func (m *Machine) Uptime() time.Duration {
	if m.Time == nil {
		return 0
	}
	return m.Time()
}

// Keep implements stopwatch.Clock.
func (m *Machine) Keep(anchor stopwatch.Anchor) { m.anchor = anchor }

// Kept implements stopwatch.Clock.
func (m *Machine) Kept() stopwatch.Anchor { return m.anchor }
