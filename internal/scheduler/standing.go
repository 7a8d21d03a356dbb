package scheduler

import (
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/beat"
	"github.com/quarrylabs/quarry/internal/ledger"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// standingInterval is how often a leader repeats its standing, so that callers notice a silent cut. Each is
// acknowledged, so behind a narrow link it does that as seldom as any caller bears. A caller so hears several times
// before it takes the leader for silent.
const standingInterval, narrowStandingInterval = 500 * time.Millisecond, time.Second

// standingTurns is how many groups a large farm's callers are told in, evenly apart. Told at one instant, thousands
// would fill the processors and the link for tens of milliseconds, ahead of every commit, heartbeat and probe.
// With 1,000 builders a group takes about a millisecond. See journal/recording-a-result.md.
const standingTurns = 50

// nextStanding returns the time to the next standing of the caller with a number. It is never over the interval.
func nextStanding(caller uint64, interval time.Duration) time.Duration {
	if !isLargeFarm() { // one wake-up serves all
		return beat.Until(interval)
	}
	offset := interval / standingTurns * time.Duration(caller%standingTurns)
	return (beat.Until(interval)+offset-1)%interval + 1
}

// WatchLeader implements wire.SchedulerServer.
func (s *scheduler) WatchLeader(request *wire.WatchLeaderRequest, stream wire.Scheduler_WatchLeaderServer) error {
	if caller := rpc.Caller(stream.Context()); caller.Role == trust.RoleBuilder {
		s.builders.add(caller.Name, request.GetRelayed(), 1)
		defer s.builders.add(caller.Name, request.GetRelayed(), -1)
	}
	number := s.callers.Add(1)
	for revision := uint64(0); ; {
		t, changed := s.standing()
		leader, replaced := s.ledger.Leader()
		standing := &wire.Standing{Revoked: s.gate.Revocations().Of(request.GetCallees()), Narrow: rpc.IsNarrow()}
		interval := standingInterval
		if standing.GetNarrow() {
			interval = narrowStandingInterval
		}
		var repeat <-chan time.Time
		if t != nil {
			standing.Term, standing.Leading, repeat = t.number, true, time.After(nextStanding(number, interval))
			if rpc.Caller(stream.Context()).Role.IsUser() { // a node passes over a standing that has not changed
				standing.Orders = t.orders.Orders()
			}
		} else if leader != s.config.Name {
			standing.Leader = leader
		}
		if leader == "" {
			standing.Problem, repeat = s.ledger.Problem(), time.After(nextStanding(number, interval))
		}
		members, outdated := s.roster.Current()
		if members.Revision > revision {
			standing.Members, revision = wire.FromMembers(members), members.Revision
		}
		if err := stream.Send(standing); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-replaced:
		case <-outdated:
		case <-repeat:
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}

// reach tells the ledger how well this scheduler is placed to lead.
func (s *scheduler) reach() ledger.Reach {
	if s.gate.Shut() {
		return ledger.Reach{} // it can serve nobody new, so any other is better placed
	}
	return ledger.Reach{
		Caches: s.cacheRoundTrips(), Paths: s.pathRoundTrips(), Builders: s.builders.direct(), Relayed: s.relay.Builders(),
	}
}

// Every builder keeps a WatchLeader call open at every scheduler. So a follower knows
// which builders reach it, and need not wait long for a dead one on becoming the leader.
type builderCalls struct {
	mu   sync.Mutex
	open map[string]calls // by builder
}

type calls struct{ all, relayed int }

func (c *builderCalls) add(builder string, relayed bool, change int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	open := c.open[builder]
	if open.all += change; relayed {
		open.relayed += change
	}
	c.open[builder] = open
}

func (c *builderCalls) calling(builder string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.open[builder].all > 0
}

// direct counts the builders that use no relay. One that does may have a direct call that has yet to time out.
func (c *builderCalls) direct() (count int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, open := range c.open {
		if open.all > 0 && open.relayed == 0 {
			count++
		}
	}
	return count
}

// departed returns the builders whose calls have all ended.
func (c *builderCalls) departed() (builders []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for builder, open := range c.open {
		if open.all == 0 {
			builders = append(builders, builder)
		}
	}
	return builders
}
