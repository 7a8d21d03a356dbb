package ledgertest

import (
	"strconv"

	"github.com/quarrylabs/quarry/internal/ledger/provenance"
)

// A Machine is a provenance.Machine for a disk in memory.
type Machine struct {
	// Authority names its cluster.
	Authority string
	copies    int
	bookmark  provenance.Bookmark
}

// Reboot forgets the bookmark, so that an image of the disk goes unnoticed.
func (m *Machine) Reboot() { m.bookmark = provenance.Bookmark{} }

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
