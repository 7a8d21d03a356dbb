package ledgertest

import (
	"fmt"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// Member returns a role's member by its number, from 0, at an address that leads nowhere.
func Member(role trust.Role, index int) cluster.Member {
	name := cluster.NodeName(role, index)
	return cluster.Member{Name: name, Address: fmt.Sprint(name, ".invalid:1")}
}

// Founders returns the first list of a cluster on a simulated network.
func Founders(schedulers, caches int) (members cluster.Members) {
	for i := range schedulers {
		members.Schedulers = append(members.Schedulers, Member(trust.RoleScheduler, i))
	}
	for i := range caches {
		members.Caches = append(members.Caches, Member(trust.RoleCache, i))
	}
	return members.Explicit()
}

// AddScheduler returns the edit that lets a scheduler join.
func AddScheduler(index int) func(*cluster.Members) error {
	return func(m *cluster.Members) error {
		if member := Member(trust.RoleScheduler, index); m.Find(trust.RoleScheduler, member.Name) == nil {
			member.State = cluster.Joining
			m.Schedulers = append(m.Schedulers, member)
		}
		return nil
	}
}

// AddCache returns the edit that adds a cache node.
func AddCache(index int) func(*cluster.Members) error {
	return func(m *cluster.Members) error {
		if member := Member(trust.RoleCache, index); m.Find(trust.RoleCache, member.Name) == nil {
			m.Caches = append(m.Caches, member)
		}
		return nil
	}
}

// Remove returns the edit that removes a member.
func Remove(name string) func(*cluster.Members) error {
	return func(m *cluster.Members) error {
		m.Remove(name)
		return nil
	}
}
