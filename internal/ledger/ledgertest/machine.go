package ledgertest

import (
	"strconv"

	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
)

// A Machine is a provenance.Machine for a disk in memory.
type Machine struct {
	// Authority names its cluster.
	Authority string
	copies    int
	bookmark  raftlog.Position
}

// Reboot forgets the bookmark, so that an image of the disk goes unnoticed.
func (m *Machine) Reboot() { m.bookmark = raftlog.Position{} }

// CopyFiles makes every file look like a copy of itself.
func (m *Machine) CopyFiles() { m.copies++ }

// Cluster implements provenance.Machine.
func (m *Machine) Cluster() string { return "simulated" + m.Authority }

// Identify implements provenance.Machine.
func (m *Machine) Identify(string) string { return strconv.Itoa(m.copies) }

// Remember implements provenance.Machine.
func (m *Machine) Remember(progress raftlog.Position) { m.bookmark = progress }

// Recall implements provenance.Machine.
func (m *Machine) Recall() raftlog.Position { return m.bookmark }
