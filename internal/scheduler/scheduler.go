// Package scheduler is the scheduler node. It gives the leader, its cell, and this node's
// shard of the evaluation their goroutines, clock and network, and joins them to the ledger.
package scheduler

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/dispatcher/history"
	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/monitor"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/scheduler/blackbox"
	"github.com/quarrylabs/quarry/internal/wire"
)

// cachePatience is how long a build waits for a cache that does not answer.
const cachePatience = 60 * time.Second

var policy = rpc.Policy{
	wire.Scheduler_ServiceDesc.ServiceName:    {trust.RoleUser},
	wire.Insight_ServiceDesc.ServiceName:      {trust.RoleUser},
	wire.Scheduler_WatchLeader_FullMethodName: {trust.RoleUser, trust.RoleBuilder, trust.RoleCache},
	wire.Overview_ServiceDesc.ServiceName:     {trust.RoleUser},
	wire.Pinning_ServiceDesc.ServiceName:      {trust.RoleUser},
	wire.Remedies_ServiceDesc.ServiceName:     {trust.RoleAdmin},
	wire.Dispatch_ServiceDesc.ServiceName:     {trust.RoleBuilder},
	wire.Hosting_ServiceDesc.ServiceName:      {trust.RoleScheduler},
	wire.Evaluation_ServiceDesc.ServiceName:   {trust.RoleScheduler},
	wire.Cells_ServiceDesc.ServiceName:        {trust.RoleScheduler},
	wire.Owners_ServiceDesc.ServiceName:       {trust.RoleScheduler},
	wire.Changes_ServiceDesc.ServiceName:      {trust.RoleAdmin},
	wire.Changes_Members_FullMethodName:       {trust.RoleUser, trust.RoleBuilder},
}

var errNotLeading = status.Error(codes.Unavailable, "this scheduler does not lead")

type scheduler struct {
	wire.UnimplementedSchedulerServer
	wire.UnimplementedDispatchServer
	wire.UnimplementedEvaluationServer
	wire.UnimplementedInsightServer
	wire.UnimplementedOverviewServer

	ctx     context.Context // ends when the node stops
	config  *cluster.NodeConfig
	roster  *cluster.Roster
	gate    *rpc.Gate
	relay   *rpc.Relay
	ledger  *ledger.Ledger
	store   content.Store
	caches  *leader.CacheWatch
	shard   *shard.Shard
	applied signal // the ledger has applied facts
	heap    int64  // the limit on its memory, in bytes
	box     *blackbox.Box
	queries *semaphore.Weighted

	processors processors
	finished   *mailbox[*wire.Build]      // see rehearse
	lastLarge  atomic.Pointer[wire.Build] // for stampAhead
	builders   builderCalls
	callers    atomic.Uint64 // how many calls of WatchLeader there have been
	counters   *counters
	gateways   gateways
	history    history.Table
	cells      hostedCells
	owners     hostedOwners
	colleagues colleagues

	mu         sync.Mutex
	term       *term                // nil unless this node leads
	changed    chan struct{}        // closed when term changes
	cachePaths map[string]*rpc.Path // the probes' connections, by cache node
	// For sharesSince:
	lastShown      cluster.Members
	sharesRevision uint64
}

// newServer has open make a server with a scheduler's options and policies.
func (s *scheduler) newServer(open func([]grpc.ServerOption, ...rpc.Policy) (*grpc.Server, error)) (*grpc.Server, error) {
	return open([]grpc.ServerOption{shareResults(), grpc.ChainUnaryInterceptor(s.takeOrder)},
		policy, credentialsPolicy, gatewaysPolicy, ledger.Policy, rpc.RelayPolicy)
}

// Run serves until ctx ends.
func Run(ctx context.Context, config *cluster.NodeConfig) error {
	watched, err := monitor.Start(config)
	if err != nil {
		return err
	}
	defer watched.Close()
	roster := cluster.OpenRoster(config)
	s := new(scheduler)
	store, err := cache.Follow(config.Credential, roster, func(ctx context.Context) error { _, err := s.decidedMembers(ctx); return err }, cachePatience)
	if err != nil {
		return err
	}
	defer store.Close()
	gate := rpc.OpenGate(config, roster)
	server, err := s.newServer(gate.NewServer)
	if err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", config.Listen)
	if err != nil {
		return err
	}
	heap, processors := limitHeap(config.MemoryBytes, config.TraceCacheBytes), max(runtime.GOMAXPROCS(0)*3/4, 1)
	*s = scheduler{
		colleagues: colleagues{credential: config.Credential, roster: roster, conns: map[[2]string]*grpc.ClientConn{}},
		config:     config, roster: roster, store: store, applied: newSignal(), heap: heap,
		cachePaths: map[string]*rpc.Path{},
		changed:    make(chan struct{}), finished: newMailbox[*wire.Build](),
		caches:     leader.NewCacheWatch(roster.Members, func() { s.shard.Memo().DoubtCache() }),
		builders:   builderCalls{open: map[string]calls{}},
		counters:   newCounters(),
		processors: newProcessors(processors), queries: semaphore.NewWeighted(shard.MaxQuestions),
	}
	s.ledger, err = ledger.Open(ledger.Config{
		Name: config.Name, Dir: config.Dir, Roster: roster, Credential: config.Credential, Reach: s.reach,
		CacheBytes: heap/blocksDivisor + config.TraceCacheBytes,
	}, s)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	s.box = blackbox.Open(config.Dir, heap+config.TraceCacheBytes)
	defer s.box.Close()
	s.gate, s.relay = gate, rpc.NewRelay(roster)
	s.shard = shard.New(shard.Config{
		Ledger: s.ledger.State(), Processors: processors, MemoBytes: heap / memoDivisor,
		BuildsBytes: heap / buildsDivisor, MaxBuildBytes: heap / buildsDivisor, AuditShare: config.AuditShare,
		Deaths: s.box.Deaths(), AtWork: s.box.Note, MayHaveBucket: s.mayHaveBucket, Silence: s.caches.Silence,
	}, shardHost{ctx, s})
	s.revocations()
	s.ledger.Register(server)
	wire.RegisterRelayServer(server, s.relay)
	wire.RegisterCredentialsServer(server, credentials{s: s})
	wire.RegisterSchedulerServer(server, s)
	wire.RegisterDispatchServer(server, s)
	wire.RegisterHostingServer(server, hosting{scheduler: s})
	wire.RegisterEvaluationServer(server, s)
	wire.RegisterCellsServer(server, cellsServer{hosted: s.hostedCell})
	wire.RegisterOwnersServer(server, ownersServer{hosted: &s.owners})
	wire.RegisterRemediesServer(server, &remedies{scheduler: s, covered: map[string]int64{}})
	wire.RegisterPinningServer(server, pinning{scheduler: s})
	wire.RegisterActionsServer(server, actions{s: s})
	wire.RegisterInsightServer(server, s)
	wire.RegisterChangesServer(server, changes{scheduler: s})
	wire.RegisterOverviewServer(server, s)
	watched.Watch(s, append(s.counters.collectors(), s.ledger.Collectors()...)...)

	// The ledger outlives ctx by a hand-over.
	leading, stopLedger := context.WithCancel(context.WithoutCancel(ctx))
	s.ctx = leading
	defer s.colleagues.close()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return server.Serve(listener) })
	group.Go(func() error { return s.ledger.Run(leading) })
	group.Go(func() error { s.enforceRevocations(ctx); return nil })
	group.Go(func() error { s.driveShard(ctx); return nil })
	group.Go(func() error { watchFarmSize(ctx, s.ledger.State()); return nil })
	group.Go(func() error { s.rehearse(ctx); return nil })
	group.Go(func() error { s.stampAhead(ctx); return nil })
	group.Go(func() error { return s.watchCaches(ctx) })
	<-ctx.Done()
	s.handOver()
	stopLedger()
	server.Stop()
	defer s.Follow()
	return group.Wait()
}

// Lead implements ledger.Observer.
func (s *scheduler) Lead(number uint64) {
	slog.Info("leading", "term", number)
	s.gateways.promise()
	s.setTerm(startTerm(s, number))
}

// Follow implements ledger.Observer.
func (s *scheduler) Follow() { s.setTerm(nil) }

// Applied implements ledger.Observer.
func (s *scheduler) Applied(outcomes []ledger.Outcome) {
	s.applied.raise()
	if t, _ := s.standing(); t != nil {
		// Steps' results matter to the leader's loop only once something else wakes it, such as an action's answer.
		t.events.leave(func() { t.leader.Applied(outcomes) })
		s.appliedInCells(outcomes)
		if slices.ContainsFunc(outcomes, func(o ledger.Outcome) bool { return o.Fact.GetStepSucceeded() == nil }) {
			t.events.ready.raise()
		}
		t.applied.raise()
		t.proposals.applied(outcomes)
		s.counters.applied(outcomes)
	} else {
		s.noteFinished(outcomes)
		s.appliedInCells(outcomes)
	}
}

func (s *scheduler) setTerm(next *term) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.term != nil {
		slog.Info("no longer leading", "term", s.term.number)
		s.term.end()
	}
	close(s.changed)
	s.term, s.changed = next, make(chan struct{})
}

func (s *scheduler) standing() (*term, <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.term, s.changed
}

// lead runs a call within the current term. Its context ends with the term, and
// the caller is then told to look for the new leader.
func (s *scheduler) lead(ctx context.Context, call func(context.Context, *term) error) error {
	t, _ := s.standing()
	if t == nil || !mayActIn(ctx, t) {
		return errNotLeading
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(t.ctx, cancel)()
	err := s.ledger.State().Reliably(func() error { return call(ctx, t) })
	if errors.Is(err, ledger.ErrUnreliable) {
		return status.Error(codes.Unavailable, err.Error())
	}
	if err != nil && (t.ctx.Err() != nil || errors.Is(err, ledger.ErrNotLeader)) {
		return errNotLeading
	}
	if errors.Is(err, errNoCache) || errors.Is(err, errNoStamps) || errors.Is(err, errNoProof) {
		// The client knows this prefix, and decides how long to ask again.
		return status.Errorf(codes.Aborted, "%v: %v", content.ErrUnavailable, err)
	}
	if missing, lost := errors.AsType[*content.MissingError](err); lost {
		return status.Errorf(codes.DataLoss, "the cache no longer has this build's files (%v): build the same sources again to bring them back", missing)
	}
	return err
}
