package cluster

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"

	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// RosterFile, in a node's directory, holds the newest list that it has heard of.
const RosterFile = "members.json"

type storedRoster struct {
	Version int `json:"version"`
	Members
	Checksum Checksum `json:"checksum,omitzero"`
}

// A Roster holds the newest list of members that a process knows. It is safe for concurrent use.
//
// A member that the process's own file names keeps the address that it has there,
// so a member can be moved, or be reached by another route, by editing files.
type Roster struct {
	configured Members
	self       Member // the name and zone in a node's file
	keeper     Keeper[storedRoster]
	taking     sync.Mutex // for writers, so that readers need not wait for the disk

	mu       sync.Mutex
	members  Members
	outdated chan struct{}
}

// NewRoster returns a roster that starts from a file's list, and lives in memory.
func NewRoster(configured Members) *Roster {
	return &Roster{configured: configured, members: configured, outdated: make(chan struct{})}
}

// OpenRoster returns a node's roster, which is kept in its directory.
func OpenRoster(config *NodeConfig) *Roster {
	r := NewRoster(config.Members)
	r.self = Member{Name: config.Name, Zone: config.Zone}
	r.Recall(config.Dir)
	r.keeper.Path = filepath.Join(config.Dir, RosterFile)
	return r
}

// Recall learns the list that a node has kept in its directory, if any.
func (r *Roster) Recall(dir string) {
	stored, err := ReadFile[storedRoster](filepath.Join(dir, RosterFile))
	if err == nil {
		err = stored.Checksum.Compare(ChecksumOf(stored.Members))
	}
	if err == nil {
		r.Learn(stored.Members)
	} else if !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("ignoring the stored list of members", "error", err)
	}
}

// Current returns the list, which must not be modified, and a channel that is closed once there is a newer one.
func (r *Roster) Current() (Members, <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.members, r.outdated
}

// Members returns the list, which must not be modified.
func (r *Roster) Members() Members {
	members, _ := r.Current()
	return members
}

// Zone returns the zone of this process, or "".
func (r *Roster) Zone() string { return cmp.Or(r.Members().Member(r.self.Name), &r.self).Zone }

// Learn takes a list, if it is newer.
func (r *Roster) Learn(members Members) { r.take(members, false) }

// Hear is Learn for a running scheduler's list, whose addresses count at an equal revision too, since a move makes no new one.
func (r *Roster) Hear(members Members) { r.take(members, members.Revision > 0) }

func (r *Roster) take(members Members, moves bool) {
	r.taking.Lock()
	defer r.taking.Unlock()
	same := members.Revision == r.members.Revision
	if members.Revision < r.members.Revision || same && !moves {
		return
	}
	members = members.Explicit()
	for _, role := range []trust.Role{trust.RoleScheduler, trust.RoleCache} {
		for _, known := range r.configured.Of(role) {
			if member := members.Find(role, known.Name); member != nil {
				member.Address = known.Address
			}
		}
	}
	if same && slices.Equal(members.Schedulers, r.members.Schedulers) && slices.Equal(members.Caches, r.members.Caches) {
		return
	}
	r.keeper.Keep(storedRoster{Version, members, ChecksumOf(members)})
	r.mu.Lock()
	defer r.mu.Unlock()
	close(r.outdated)
	r.members, r.outdated = members, make(chan struct{})
}
