// Package cluster defines a cluster's configuration files: one for each node and
// one for each client. A file is complete, with addresses and credential, so it is
// all that has to be copied to a machine. Every file carries a version.
package cluster

import (
	"errors"
	"fmt"
	"net"
	"strconv"

	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// A Member is a node that others connect to.
type Member struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// ID is a scheduler's number in the ledger's Raft group. See Members.Explicit.
	ID    uint64      `json:"id,omitempty"`
	State MemberState `json:"state,omitempty"`
	// Zone names the machines that may be lost together with this one. It may be empty.
	Zone string `json:"zone,omitempty"`
	// Absent says that a cache node has been dead for so long that others own its blobs. That changes only where
	// copies are made: the node may still have the only one of some blob, so its silence proves nothing.
	Absent bool `json:"absent,omitempty"`
}

// A MemberState says how far a member has come in joining or leaving.
type MemberState string

// The states of a member. A scheduler has no vote while it is Joining. A NonVoting one never gets one, and only evaluates builds.
// A cache node is Leaving until the others hold all that it does. Once Drained, it counts for as little as a removed one, but may come back.
const (
	Serving   MemberState = ""
	Joining   MemberState = "joining"
	Leaving   MemberState = "leaving"
	Drained   MemberState = "drained"
	NonVoting MemberState = "non-voting"
)

// Votes reports whether a scheduler in this state votes.
func (s MemberState) Votes() bool { return s != Joining && s != NonVoting }

// Members lists a cluster's schedulers and caches, and is the same wherever its revision is.
// Builders are not listed: any holder of a builder's credential may join.
type Members struct {
	// Revision is 0 in the list that founded the cluster. The ledger decides each later one.
	Revision   uint64   `json:"revision,omitempty"`
	Schedulers []Member `json:"schedulers"`
	Caches     []Member `json:"caches"`
	// Witnesses names the cache nodes that witness the ledger. See Explicit.
	Witnesses []string `json:"witnesses,omitempty"`
	// Retired names the members that were removed.
	Retired []string `json:"retired,omitempty"`
	// Spread says that every durable blob is in two zones. See zones.go.
	Spread bool `json:"spread,omitempty"`
}

// Of returns the members that have a role.
func (m Members) Of(role trust.Role) []Member {
	switch role {
	case trust.RoleScheduler:
		return m.Schedulers
	case trust.RoleCache:
		return m.Caches
	default:
		return nil
	}
}

// NodeName returns the usual name of a role's node, counting from 0.
func NodeName(role trust.Role, index int) string { return fmt.Sprintf("%s-%d", role, index+1) }

// NewMembers gives the usual names to nodes at these addresses.
func NewMembers(schedulers, caches []string) Members {
	name := func(role trust.Role, addresses []string) (members []Member) {
		for i, address := range addresses {
			members = append(members, Member{Name: NodeName(role, i), Address: address})
		}
		return members
	}
	return Members{Schedulers: name(trust.RoleScheduler, schedulers), Caches: name(trust.RoleCache, caches)}
}

func (m Members) validate() error {
	names, addresses := map[string]bool{}, map[string]bool{}
	for _, role := range []trust.Role{trust.RoleScheduler, trust.RoleCache} {
		setting := string(role) + "s"
		if len(m.Of(role)) == 0 {
			return badSetting(setting, errors.New("a cluster needs at least one"))
		}
		for _, member := range m.Of(role) {
			if err := (trust.Identity{Name: member.Name, Role: role}).Validate(); err != nil {
				return badSetting(setting, err)
			}
			if err := validateAddress(member.Address); err != nil {
				return badSetting(setting, err)
			}
			if err := ValidateZone(member.Zone); err != nil {
				return badSetting(setting, err)
			}
			if names[member.Name] || addresses[member.Address] {
				return badSetting(setting, fmt.Errorf("%s at %s repeats another node's name or address", member.Name, member.Address))
			}
			names[member.Name], addresses[member.Address] = true, true
		}
	}
	return m.validateRevision()
}

func validateAddress(address string) error {
	if _, port, err := net.SplitHostPort(address); err == nil {
		if number, err := strconv.ParseUint(port, 10, 16); err == nil && number != 0 {
			return nil
		}
	}
	return fmt.Errorf("%q is not HOST:PORT with a port from 1 to 65535", address)
}

func badSetting(name string, problem error) error {
	return fmt.Errorf("setting %q: %w", name, problem)
}
