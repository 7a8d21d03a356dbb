package sim

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	config "github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// Schedulers come and go. Each keeps the file that it began with, and one that is removed is
// not told: it runs on, and the faults that were planned for it still restart it.

// followList gives a newly listed scheduler its machine, and stops counting on those that are gone.
func (c *cluster) followList(members config.Members) {
	for _, member := range members.Schedulers {
		if c.scheduler(member.ID) == nil {
			newScheduler(c, member, members).start()
		}
	}
	c.schedulers = slices.DeleteFunc(slices.Clone(c.schedulers), func(s *scheduler) bool { return slices.Contains(members.Retired, s.Name) })
	c.nodes = slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool {
		return slices.ContainsFunc(c.everyScheduler, func(s *scheduler) bool { return s.node == n && !slices.Contains(c.schedulers, s) })
	})
}

func (c *cluster) scheduler(id uint64) *scheduler {
	if i := slices.IndexFunc(c.everyScheduler, func(s *scheduler) bool { return s.id == id }); i >= 0 {
		return c.everyScheduler[i]
	}
	return nil
}

// addScheduler is complete once the newcomer votes.
func addScheduler(index int) change {
	return func(_ leader.Handover, next *config.Members) bool {
		_ = ledgertest.AddScheduler(index)(next) // it cannot fail
		return next.Find(trust.RoleScheduler, config.NodeName(trust.RoleScheduler, index)).State == config.Serving
	}
}

func removeScheduler(index int) change {
	return func(_ leader.Handover, next *config.Members) bool {
		name := config.NodeName(trust.RoleScheduler, index)
		next.Remove(name)
		return slices.Contains(next.Retired, name)
	}
}
