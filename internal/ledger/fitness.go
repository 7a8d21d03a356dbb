package ledger

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/beat"
	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/ledger/succession"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Reach is what a scheduler can do besides talking to the other schedulers.
type Reach struct {
	Caches   []time.Duration // the round trip to each cache node that answers
	Builders int             // those that reach it with no relay
	Relayed  int             // those that reach the leader through it
	Paths    []time.Duration // as Caches, for each that is connected
}

// judgeFitness tells the others how well this node is placed, and has it give way when it should, until ctx ends.
func (l *Ledger) judgeFitness(ctx context.Context) {
	var judge succession.Judge
	var gauge succession.Gauge
	began := time.Now()
	for {
		select {
		case <-beat.After(succession.TickInterval):
		case <-ctx.Done():
			return
		}
		view := l.view(&gauge, succession.Sample{Bytes: rpc.Traffic(), At: time.Since(began)})
		if rpc.IsNarrow() {
			view.Own = view.Own.Narrowed()
			l.inbox.post(func(r *replica.Replica) { r.Election.ExpectStalls() })
		}
		if !view.Own.Quorum {
			l.inbox.post(func(r *replica.Replica) { r.Election.NoteStuck() })
		}
		announced := fromFitness(view.Own)
		announced.Narrow = rpc.IsNarrow()
		l.transport.Announce(announced)
		if heir, reason := judge.Tick(view); heir != 0 {
			slog.Warn("this leader gives way to a scheduler that is better placed", "reason", reason, "to", heir)
			l.inbox.post(func(r *replica.Replica) { r.Election.GiveWay(heir) })
		}
		if judge.Resigns(view) {
			l.inbox.post((*replica.Replica).Resign)
		}
		if delay := judge.LeaderDelay(); delay > 0 {
			l.inbox.post(func(r *replica.Replica) { r.Election.ExpectDelay(delay) })
		}
	}
}

func (l *Ledger) view(gauge *succession.Gauge, traffic succession.Sample) succession.View {
	var reach Reach
	if l.reach != nil {
		reach = l.reach()
	}
	view := succession.View{Caches: len(l.roster.Members().Caches), Traffic: traffic}
	var roundTrips, toPeers []time.Duration
	for _, peer := range l.transport.Peers() {
		if !peer.State.Votes() {
			continue
		}
		if view.Voters++; peer.Up && !peer.Stuck || peer.Name == l.name {
			roundTrips = append(roundTrips, peer.RoundTrip)
		}
		if peer.Fitness != nil {
			toPeers = append(toPeers, peer.RoundTrip)
			view.Peers = append(view.Peers, succession.Peer{ID: peer.ID, Synced: peer.Synced, Fitness: toFitness(peer.Fitness)})
		}
	}
	if narrow := gauge.Narrow(traffic, reach.Paths, toPeers); narrow != rpc.IsNarrow() {
		slog.Warn("while this scheduler's link is narrow, it sends fewer heartbeats", "narrow", narrow)
		rpc.SetNarrow(narrow)
	}
	cacheDelay := timeToReach(2, reach.Caches)
	view.Own = succession.Fitness{
		Leads: l.leading.Load() != 0, Quorum: 2*len(roundTrips) > view.Voters, Caches: len(reach.Caches),
		Builders: reach.Builders, Relayed: reach.Relayed,
		Delay: timeToReach(view.Voters/2+1, roundTrips) + cacheDelay, CacheDelay: cacheDelay,
		Disk: l.disk.read(),
	}
	return view
}

// timeToReach returns the round trip in which so many answer, or all that do.
func timeToReach(count int, roundTrips []time.Duration) time.Duration {
	if len(roundTrips) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(roundTrips))[min(count, len(roundTrips))-1]
}

func fromFitness(f succession.Fitness) *wire.Fitness {
	return &wire.Fitness{
		Leads: f.Leads, Quorum: f.Quorum, Caches: uint32(f.Caches), Builders: uint32(f.Builders),
		Relayed: uint32(f.Relayed), Delay: f.Delay.Microseconds(), CacheDelay: f.CacheDelay.Microseconds(),
		Clock: time.Now().Unix(), Sync: int64(f.Disk.Sync), SlowDisk: f.Disk.Slow,
	}
}

func toFitness(f *wire.Fitness) succession.Fitness {
	return succession.Fitness{
		Leads: f.GetLeads(), Quorum: f.GetQuorum(), Caches: int(f.GetCaches()), Builders: int(f.GetBuilders()),
		Relayed: int(f.GetRelayed()), Delay: time.Duration(f.GetDelay()) * time.Microsecond, CacheDelay: time.Duration(f.GetCacheDelay()) * time.Microsecond,
		Disk: succession.Disk{Sync: time.Duration(f.GetSync()), Slow: f.GetSlowDisk()},
	}
}

// A diskGauge is a succession.DiskGauge with a clock, and is safe for concurrent use.
type diskGauge struct {
	began time.Time
	mu    sync.Mutex
	gauge succession.DiskGauge
}

func (g *diskGauge) note(took time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.gauge.Note(time.Since(g.began), took)
}

func (g *diskGauge) read() succession.Disk {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.gauge.Read()
}
