package scheduler

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/cluster"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	probeInterval      = 200 * time.Millisecond
	eagerProbeInterval = 20 * time.Millisecond // while a node waits to hear that its incarnation is recorded
	probeTimeout       = 800 * time.Millisecond
)

// A cacheWatch holds what the probes have shown of each cache node.
type cacheWatch struct {
	roster *cluster.Roster

	mu      sync.Mutex
	reports map[string]leader.CacheReport
	paths   map[string]*rpc.Path
}

func newCacheWatch(roster *cluster.Roster) *cacheWatch {
	return &cacheWatch{roster: roster, reports: map[string]leader.CacheReport{}, paths: map[string]*rpc.Path{}}
}

// roundTrips returns the network's round trip to each listed node that answers.
func (c *cacheWatch) roundTrips() (roundTrips []time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, member := range c.roster.Members().Caches {
		if c.reports[member.Name].Answer != nil {
			roundTrips = append(roundTrips, c.paths[member.Name].RoundTrip())
		}
	}
	return roundTrips
}

func (c *cacheWatch) report(name string) leader.CacheReport {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.reports[name]
}

// note takes a probe's answer, or nil, and returns the one before.
func (c *cacheWatch) note(name string, answer *wire.ProbeResponse, waited time.Duration) *wire.ProbeResponse {
	c.mu.Lock()
	defer c.mu.Unlock()
	last := c.reports[name]
	c.reports[name] = last.After(answer, min(waited, probeTimeout)+probeInterval) // a pause of this process does not count
	return last.Answer
}

// undecided returns a node that is neither up nor known to be dead, or "".
func (c *cacheWatch) undecided() string {
	for _, member := range c.roster.Members().Caches {
		if report := c.report(member.Name); report.Answer == nil && !report.Dead() {
			return member.Name
		}
	}
	return ""
}

// enough says whether the serving nodes that qualify can confirm a write.
func (c *cacheWatch) enough(qualifies func(*wire.ProbeResponse) bool) bool {
	serving, count := c.roster.Members().ServingCaches(), 0
	for _, member := range serving {
		if qualifies(c.report(member.Name).Answer) {
			count++
		}
	}
	return count >= min(2, len(serving))
}

func (c *cacheWatch) writable() bool {
	return c.enough(func(answer *wire.ProbeResponse) bool {
		return answer != nil && !answer.GetFull() && !answer.GetCutOff()
	})
}

func (c *cacheWatch) full() bool {
	return !c.enough(func(answer *wire.ProbeResponse) bool { return !answer.GetFull() })
}

// watchCaches probes each cache node for as long as it is listed, until ctx ends.
func (s *scheduler) watchCaches(ctx context.Context) error {
	watchers, ctx := errgroup.WithContext(ctx)
	for watched := map[string]bool{}; ; {
		members, outdated := s.roster.Current()
		for _, member := range members.Caches {
			if !watched[member.Name] { // names are never used twice
				watched[member.Name] = true
				watchers.Go(func() error { return s.watchCache(ctx, member) })
			}
		}
		if _, err := receive(ctx, outdated); err != nil {
			return watchers.Wait()
		}
	}
}

func probe(ctx context.Context, connection grpc.ClientConnInterface, request *wire.ProbeRequest) (*wire.ProbeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return wire.NewCacheKeeperClient(connection).Probe(ctx, request)
}

// watchCache probes one cache node. A leader registers each new
// incarnation that it finds, and a later probe tells the node so.
func (s *scheduler) watchCache(ctx context.Context, member cluster.Member) error {
	connection, err := rpc.DialPath(s.config.Credential, member, trust.RoleCache)
	if err != nil {
		return err
	}
	defer connection.Close()
	s.caches.mu.Lock()
	s.caches.paths[member.Name] = connection
	s.caches.mu.Unlock()
	for s.roster.Members().Find(trust.RoleCache, member.Name) != nil {
		t, changed := s.standing() // before the probe, as the registrar demands
		var recorded uint64
		var horizon content.Period
		if t != nil {
			recorded, horizon = t.router.Registrar.Confirmed(member.Name), t.router.Timekeeper.Horizon()
		}
		began := time.Now()
		answer, err := probe(ctx, connection, &wire.ProbeRequest{
			RecordedIncarnation: recorded, Revision: s.ledger.State().Members().GetRevision(),
			Period: uint32(s.ledger.State().Period()), Horizon: uint32(horizon), FirstStart: s.ledger.State().Starts(member.Name) == 1,
		})
		last := s.caches.note(member.Name, answer, time.Since(began))
		if last.GetIntact() != answer.GetIntact() || last.GetIncarnation() != answer.GetIncarnation() {
			s.library.DoubtCache()
		}

		interval := probeInterval
		if t != nil && err == nil && answer.GetIncarnation() != recorded {
			t.router.Registrar.Heard(member.Name, answer.GetIncarnation())
			interval = eagerProbeInterval
		}
		select {
		case <-time.After(interval):
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}
