package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/ledger"
	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/ledger/witness"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc/rpctest"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	m.Run()
}

// A scheduler is a ledger on loopback, and its observer.
type scheduler struct {
	*ledger.Ledger
	config  ledger.Config
	term    atomic.Uint64
	applied atomic.Int64
	moved   chan struct{}
	stop    func()
}

func (s *scheduler) Lead(term uint64) { s.term.Store(term) }
func (s *scheduler) Follow()          { s.term.Store(0) }
func (s *scheduler) Applied(outcomes []ledger.Outcome) {
	s.applied.Add(int64(len(outcomes)))
	select {
	case s.moved <- struct{}{}:
	default:
	}
}

type group struct {
	testing.TB
	cluster    *rpctest.Cluster
	schedulers []*scheduler
	witnesses  []*grpc.Server
	queued     atomic.Int64 // what each scheduler is told that its link adds to a round trip
}

func startGroup(t testing.TB, size int) *group {
	g := &group{TB: t, cluster: rpctest.NewCluster(t, size, 3), schedulers: make([]*scheduler, size)}
	for _, member := range g.cluster.Caches {
		w, err := witness.Open(vfs.Default, t.TempDir(), new(ledgertest.Machine), 1)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = w.Close() })
		g.witnesses = append(g.witnesses, g.cluster.Serve(member, trust.RoleCache, witness.Policy, w.Register))
	}
	for i := range size {
		g.start(i)
	}
	var founders []ledgertest.Founder
	for _, s := range g.schedulers {
		founders = append(founders, func(request *wire.FoundRequest) *wire.FoundReport {
			report, _ := s.Rejoin().Found(t.Context(), request)
			return report
		})
	}
	g.await("the founding", func() bool {
		ledgertest.Offer(cluster.PermitFound, founders)
		return slices.ContainsFunc(g.schedulers, func(s *scheduler) bool { return s.term.Load() != 0 })
	})
	return g
}

// start runs a scheduler on an empty directory.
func (g *group) start(i int) {
	node := g.cluster.NodeConfig(trust.RoleScheduler, i)
	s := &scheduler{
		config: ledger.Config{Name: node.Name, Dir: node.Dir, Roster: cluster.NewRoster(node.Members), Credential: node.Credential},
		moved:  make(chan struct{}, 1),
	}
	s.config.Reach = func() ledger.Reach {
		return ledger.Reach{Paths: []time.Duration{time.Millisecond + time.Duration(g.queued.Load())}}
	}
	var err error
	if s.Ledger, err = ledger.Open(s.config, s); err != nil {
		g.Fatal(err)
	}
	server := g.cluster.Serve(g.cluster.Schedulers[i], trust.RoleScheduler, ledger.Policy, s.Register)
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- s.Run(ctx) }()
	s.stop = sync.OnceFunc(func() {
		cancel()
		server.Stop()
		if err := errors.Join(<-ended, os.RemoveAll(node.Dir)); err != nil {
			g.Error(err)
		}
	})
	g.Cleanup(s.stop)
	g.schedulers[i] = s
}

func (g *group) await(what string, condition func() bool) {
	g.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			g.Fatalf("still waiting for %s", what)
		}
	}
}

func (g *group) leader() (place int) {
	g.await("a leader", func() bool {
		place = slices.IndexFunc(g.schedulers, func(s *scheduler) bool { return s.term.Load() != 0 })
		return place >= 0
	})
	return place
}

func (g *group) awaitSynced() {
	g.await("every node to see every node synced", func() bool {
		return !slices.ContainsFunc(g.schedulers, func(s *scheduler) bool {
			return slices.ContainsFunc(s.Peers(), func(p ledger.PeerStatus) bool { return !p.Synced })
		})
	})
}

func (s *scheduler) has(t testing.TB, fact *wire.Fact) bool {
	entries, err := s.State().Lookup([]step.ID{ledgertest.StepOf(fact)})
	if err != nil {
		t.Fatal(err)
	}
	return entries[0] != nil
}

// record proposes a result until it is applied and confirmed.
func (g *group) record(fact *wire.Fact) {
	g.await("a confirmed fact", func() bool {
		s := g.schedulers[g.leader()]
		term := s.term.Load()
		s.Propose(term, fact)
		g.await("an outcome", func() bool { return s.term.Load() != term || s.has(g, fact) })
		return s.has(g, fact) && s.Confirm(g.Context()) == nil
	})
}

func TestLeaderIsLostWithItsDisk(t *testing.T) {
	g := startGroup(t, 3)
	wide := ledgertest.Result(1, "x")
	for i := range 40_000 {
		entry := wide.GetStepSucceeded().GetEntry()
		entry.Outputs = append(entry.Outputs, &wire.NamedNode{Name: fmt.Append(nil, i), Digest: entry.GetId()})
	}
	g.record(wide)
	g.awaitSynced()
	lost := g.leader()
	g.schedulers[lost].stop()
	if err := g.schedulers[lost].Confirm(t.Context()); !errors.Is(err, ledger.ErrNotLeader) {
		t.Errorf("a stopped node's Confirm gave %v", err)
	}
	second := ledgertest.Result(2, "x")
	g.record(second)
	g.await("the loss to show", func() bool { return !g.schedulers[g.leader()].Peers()[lost].Up })
	g.start(lost)
	g.await("the new node to catch up", func() bool { return g.schedulers[lost].has(t, wide) && g.schedulers[lost].has(t, second) })
	g.awaitSynced()
}

func TestGroupsOfEachSizeConfirmWithoutCaches(t *testing.T) {
	for size := 1; size <= 5; size++ {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			g := startGroup(t, size)
			g.awaitSynced()
			for _, server := range g.witnesses {
				server.Stop()
			}
			g.record(ledgertest.Result(1, "x"))
			g.awaitSynced()
		})
	}
}

// benchmarkCommits keeps window results in flight.
func benchmarkCommits(b *testing.B, window int64) {
	g := startGroup(b, 3)
	g.awaitSynced()
	s := g.schedulers[g.leader()]
	var proposed int64
	for b.Loop() {
		proposed++
		s.Propose(s.term.Load(), ledgertest.Result(int(proposed), "x"))
		for proposed-s.applied.Load() >= window {
			<-s.moved
		}
	}
	b.ReportMetric(float64(s.applied.Load())/b.Elapsed().Seconds(), "facts/s")
}

func BenchmarkCommitLatency(b *testing.B)    { benchmarkCommits(b, 1) }
func BenchmarkCommitThroughput(b *testing.B) { benchmarkCommits(b, 5000) }

func BenchmarkConfirm(b *testing.B) {
	g := startGroup(b, 3)
	g.awaitSynced()
	s := g.schedulers[g.leader()]
	for b.Loop() {
		if err := s.Confirm(b.Context()); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkFailover(b *testing.B) { benchmarkSuccession(b, func(s *scheduler) { s.stop() }) }

func BenchmarkHandOver(b *testing.B) {
	benchmarkSuccession(b, func(s *scheduler) { s.HandOver(b.Context()) })
}

func benchmarkSuccession(b *testing.B, depose func(*scheduler)) {
	g := startGroup(b, 3)
	for b.Loop() {
		b.StopTimer()
		g.awaitSynced()
		lost := g.leader()
		b.StartTimer()
		depose(g.schedulers[lost])
		g.leader()
		b.StopTimer()
		g.schedulers[lost].stop()
		g.start(lost)
		b.StartTimer()
	}
}
