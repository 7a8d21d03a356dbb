package scheduler

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/beat"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// cacheRoundTrips returns the network's round trip to each listed node that answers.
func (s *scheduler) cacheRoundTrips() (roundTrips []time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, member := range s.roster.Members().Caches {
		if s.caches.Report(member.Name).Answer != nil {
			roundTrips = append(roundTrips, s.cachePaths[member.Name].RoundTrip())
		}
	}
	return roundTrips
}

// pathRoundTrips returns the kernel's round trip to each node that is connected, also if its answers come too late.
func (s *scheduler) pathRoundTrips() (roundTrips []time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, path := range s.cachePaths {
		if roundTrip := path.RoundTrip(); roundTrip > 0 {
			roundTrips = append(roundTrips, roundTrip)
		}
	}
	return roundTrips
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

// Over a link whose round trip exceeds fullLink, a follower waits probeSpacing round trips between probes, to leave room for the ledger.
const (
	fullLink = leader.ProbeTimeout / 2
	// A round trip below emptyLink has met no queue: a delayed acknowledgement can take 40 ms.
	emptyLink            = 50 * time.Millisecond
	probeSpacing         = 8
	narrowSpacing        = 50
	longestProbeInterval = 4 * time.Second
	// At recoveryProbeInterval, the kernel's round trip comes down within a second.
	recoveryProbeInterval = 20 * time.Millisecond
)

// followersPause returns the time from a follower's probe to its next. A prompt answer overrules the kernel's round trip,
// which only traffic brings down. Until that has come down, a link that has recovered passes for slow.
func followersPause(usual, roundTrip, took time.Duration, answered bool) time.Duration {
	switch {
	case answered && took < emptyLink && roundTrip > emptyLink:
		return min(usual, recoveryProbeInterval)
	case roundTrip > fullLink:
		return min(probeSpacing*roundTrip, longestProbeInterval)
	}
	return usual
}

// suspectLink is half of the round trip for which a leader gives way.
const suspectLink = 10 * time.Millisecond

// leadersPause is followersPause for the leader. The kernel forgets an eighth of a delay or a loss with each round trip.
// At the usual pace, one stall of the machine would pass for a slow link for long enough to cause a hand-over.
func leadersPause(usual, roundTrip, took time.Duration, answered bool) time.Duration {
	if answered && roundTrip > max(suspectLink, 2*took) {
		return min(usual, recoveryProbeInterval)
	}
	return usual
}

// narrowPause is followersPause for any scheduler whose link is narrow.
func narrowPause(usual, roundTrip, took time.Duration, answered bool) time.Duration {
	if answered && took < emptyLink && roundTrip > fullLink {
		return recoveryProbeInterval
	}
	return min(narrowSpacing*usual, longestProbeInterval)
}

func probe(
	ctx context.Context, connection grpc.ClientConnInterface, request *wire.ProbeRequest, options ...grpc.CallOption,
) (*wire.ProbeResponse, error) {
	timeout := leader.ProbeTimeout
	if rpc.IsNarrow() {
		timeout = 2 * longestProbeInterval
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return wire.NewCacheKeeperClient(connection).Probe(ctx, request, options...)
}

func (s *scheduler) watchCache(ctx context.Context, member cluster.Member) error {
	connection, err := rpc.DialPath(s.config.Credential, member, trust.RoleCache)
	if err != nil {
		return err
	}
	defer connection.Close()
	s.mu.Lock()
	s.cachePaths[member.Name] = connection
	s.mu.Unlock()
	node := trust.Identity{Name: member.Name, Role: trust.RoleCache}
	for s.roster.Members().Find(trust.RoleCache, member.Name) != nil {
		t, changed := s.standing() // before the probe, as the registrar demands
		var leading *leader.Leader
		if t != nil {
			leading = t.leader
		}
		next, began := s.caches.Probe(member.Name, s.ledger.State(), leading), time.Now()
		if t != nil {
			next.Request.Ledger = s.ledger.Identity()
		}
		answer, _ := probe(ctx, connection, next.Request) // nil if it fails
		if answer != nil && rpc.CheckMember(node, int(answer.GetProtocol()), s.ledger.State().Protocol()) != nil {
			answer = nil // so its start is never recorded, and its receipts do not count
		}
		took := time.Since(began)
		interval := next.Answered(answer, took)
		if rpc.IsNarrow() {
			interval = narrowPause(interval, connection.RoundTrip(), took, answer != nil)
		} else if t == nil {
			interval = followersPause(interval, connection.RoundTrip(), took, answer != nil)
		} else {
			interval = leadersPause(interval, connection.RoundTrip(), took, answer != nil)
		}
		select {
		case <-beat.After(interval):
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}
