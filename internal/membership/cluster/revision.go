package cluster

import (
	"errors"
	"fmt"
	"slices"

	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// Find returns the member of a role that has a name, in place, or nil.
func (m Members) Find(role trust.Role, name string) *Member {
	members := m.Of(role)
	if i := slices.IndexFunc(members, func(member Member) bool { return member.Name == name }); i >= 0 {
		return &members[i]
	}
	return nil
}

// Remove drops a member. It is for the edit that Next is given.
func (m *Members) Remove(name string) {
	named := func(member Member) bool { return member.Name == name }
	m.Schedulers, m.Caches = slices.DeleteFunc(m.Schedulers, named), slices.DeleteFunc(m.Caches, named)
}

// Explicit returns a copy in which nothing is implied by order, as it is in a founding
// list: there the schedulers are numbered from 1, and the first caches that fit are the witnesses.
func (m Members) Explicit() Members {
	m.Schedulers, m.Caches = slices.Clone(m.Schedulers), slices.Clone(m.Caches)
	m.Witnesses, m.Retired = slices.Clone(m.Witnesses), slices.Clone(m.Retired)
	if m.Revision > 0 {
		return m
	}
	for i := range m.Schedulers {
		m.Schedulers[i].ID = uint64(i) + 1
	}
	m.Witnesses = m.foundingWitnesses()
	return m
}

// ReturnsTo reports whether m has the members of a founding list again, in the same parts. It may still lack one
// witness, if no other node can take that place. So its majorities, and its successor's, overlap with that list's.
func (m Members) ReturnsTo(founding Members) bool {
	m, founding = m.Explicit(), founding.Explicit()
	same := func(a, b Member) bool {
		return a.Name == b.Name && a.ID == b.ID && a.State == b.State && a.Zone == b.Zone
	}
	lacking := without(founding.Witnesses, m.Witnesses)
	return founding.Revision == 0 &&
		slices.EqualFunc(m.Schedulers, founding.Schedulers, same) && slices.EqualFunc(m.Caches, founding.Caches, same) &&
		len(lacking)+len(without(m.Witnesses, founding.Witnesses)) <= 1 &&
		(len(lacking) == 0 || len(lacking) == 1 && len(m.Caches) <= MaxWitnesses)
}

// Voters returns the schedulers that vote.
func (m Members) Voters() []Member {
	return slices.DeleteFunc(slices.Clone(m.Schedulers), func(member Member) bool { return !member.State.Votes() })
}

// Next returns the revision that follows from an edit of the schedulers and caches, or m itself if
// nothing changes. It gives a new scheduler its id, retires the names that are gone, and drops them as witnesses.
//
// The ledger's safety rests on what it refuses: a revision adds or removes one member, gives one vote,
// or changes one witness, and no more. A scheduler starts without a vote.
func (m Members) Next(edit func(*Members) error) (Members, error) {
	last, next := m.Explicit(), m.Explicit()
	if err := edit(&next); err != nil {
		return m, err
	}
	before, after := names(slices.Concat(last.Schedulers, last.Caches)), names(slices.Concat(next.Schedulers, next.Caches))
	added, gone := without(after, before), without(before, after)
	votersBefore, votersAfter := names(last.Voters()), names(next.Voters())
	promoted := without(votersAfter, votersBefore)
	demoted := without(votersBefore, slices.Concat(votersAfter, gone))
	witnesses := slices.Concat(without(next.Witnesses, last.Witnesses), without(last.Witnesses, next.Witnesses))
	if len(slices.Concat(added, gone, promoted, witnesses)) > 1 || len(demoted) > 0 {
		return m, errors.New("members change one at a time, and a scheduler joins before it votes")
	}
	for _, name := range added {
		if slices.Contains(last.Retired, name) {
			return m, fmt.Errorf("%s was removed from this cluster, and a name is never used twice", name)
		}
		if scheduler := next.Find(trust.RoleScheduler, name); scheduler != nil {
			scheduler.ID = uint64(len(last.Schedulers)+len(last.Retired)) + 1 // the sum never falls
		}
	}
	next.Retired = slices.Concat(last.Retired, gone)
	next.Witnesses = without(next.Witnesses, gone)
	next.Spread = next.Spread && next.keepsZones(last)
	if slices.Equal(next.Schedulers, last.Schedulers) && slices.Equal(next.Caches, last.Caches) &&
		slices.Equal(next.Witnesses, last.Witnesses) && next.Spread == last.Spread {
		return m, nil
	}
	next.Revision = last.Revision + 1
	if err := next.validate(); err != nil {
		return m, err
	}
	return next, nil
}

// validateRevision checks what Next writes, since a file may have been edited.
func (m Members) validateRevision() error {
	m = m.Explicit()
	ids := map[uint64]bool{0: true}
	for _, scheduler := range m.Schedulers {
		if ids[scheduler.ID] {
			return badSetting("schedulers", fmt.Errorf("%s has no id of its own", scheduler.Name))
		}
		ids[scheduler.ID] = true
	}
	switch {
	case len(m.Voters()) == 0:
		return badSetting("schedulers", errors.New("a cluster needs at least one that votes"))
	case m.Spread && (m.Revision == 0 || !m.Zoned()):
		return badSetting("spread", errors.New("only the cluster sets it, once its cache nodes are in enough zones"))
	case len(m.Witnesses) == 0 || len(without(m.Witnesses, names(m.Caches))) > 0:
		return badSetting("witnesses", errors.New("a cluster needs at least one, and each must be a cache node"))
	}
	return nil
}

func names(members []Member) (names []string) {
	for _, member := range members {
		names = append(names, member.Name)
	}
	return names
}

func without(names, dropped []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(dropped, name) })
}
