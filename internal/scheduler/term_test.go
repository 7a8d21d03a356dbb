package scheduler

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger"
	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/ledger/witness"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc/rpctest"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A bareScheduler has a real ledger, and terms with no Leader and no loop.
type bareScheduler struct {
	scheduler
	current atomic.Pointer[term]
	stop    func()
}

func (s *bareScheduler) Lead(number uint64) {
	t := &term{scheduler: &s.scheduler, number: number, events: newMailbox[func()]()}
	t.ctx, t.end = context.WithCancel(context.Background())
	s.current.Store(t)
}

func (s *bareScheduler) Follow() { s.current.Swap(nil).end() }

func (s *bareScheduler) Applied(outcomes []ledger.Outcome) {
	if t := s.current.Load(); t != nil {
		t.applied.raise()
		t.proposals.applied(outcomes)
	}
}

// A distantWitness can be put out of reach.
type distantWitness struct {
	*witness.Server
	away *atomic.Bool
}

func (w distantWitness) Attest(ctx context.Context, told *wire.Attestation) (*wire.Attestation, error) {
	if w.away.Load() {
		return nil, status.Error(codes.Unavailable, "out of reach")
	}
	return w.Server.Attest(ctx, told)
}

// foundLedger returns three schedulers that are synced.
func foundLedger(t *testing.T, witnessAway *atomic.Bool) (schedulers []*bareScheduler) {
	farm := rpctest.NewCluster(t, 3, 1)
	server, err := witness.Open(vfs.NewMem(), "/witness", new(ledgertest.Machine), 1)
	if err != nil {
		t.Fatal(err)
	}
	farm.Serve(farm.Caches[0], trust.RoleCache, witness.Policy, func(to *grpc.Server) { wire.RegisterWitnessServer(to, distantWitness{server, witnessAway}) })
	var founders []ledgertest.Founder
	for i, member := range farm.Schedulers {
		node, s := farm.NodeConfig(trust.RoleScheduler, i), new(bareScheduler)
		if s.ledger, err = ledger.Open(ledger.Config{Name: node.Name, Dir: node.Dir, Roster: cluster.NewRoster(node.Members), Credential: node.Credential}, s); err != nil {
			t.Fatal(err)
		}
		farm.Serve(member, trust.RoleScheduler, ledger.Policy, s.ledger.Register)
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() {
			if err := s.ledger.Run(ctx); err != nil {
				t.Error(err)
			}
		})
		s.stop = func() { cancel(); running.Wait() }
		t.Cleanup(s.stop)
		rejoin := wire.NewRejoinClient(farm.Dial(farm.Credential("ada", trust.RoleAdmin), member, trust.RoleScheduler))
		schedulers, founders = append(schedulers, s), append(founders, func(request *wire.FoundRequest) *wire.FoundReport {
			report, _ := rejoin.Found(t.Context(), request)
			return report
		})
	}
	eventually(t, "the founding", func() bool {
		ledgertest.Offer(cluster.PermitFound, founders)
		return server.Vouches() && !slices.ContainsFunc(schedulers, func(s *bareScheduler) bool { return !s.ledger.Synced() })
	})
	return schedulers
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(3 * time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting for %s", what)
		}
	}
}

// With one scheduler stopped, only the witness can make a fact safe from an old disk.
func TestNoClientIsToldWithoutTheWitnesses(t *testing.T) {
	t.Parallel()
	const desertion = 10 * time.Second
	var away atomic.Bool
	began := time.Now() // no leader has missed the witness for longer than since this
	schedulers := foundLedger(t, &away)
	schedulers[slices.IndexFunc(schedulers, func(s *bareScheduler) bool { return s.current.Load() == nil })].stop()

	// It reports whether the term lasted to the end.
	try := func(present *term, number int) bool {
		away.Store(true)
		fact := ledgertest.Result(number, "x")
		shown := func() bool {
			entries, _ := present.ledger.State().Lookup([]step.ID{ledgertest.StepOf(fact)})
			return slices.ContainsFunc(entries, func(entry *step.Entry) bool { return entry != nil })
		}
		told := map[string]bool{}
		tell := func(what string) func() {
			return func() {
				told[what] = true
				if early := time.Since(began) < desertion; away.Load() && (what == "witnessed" || !strings.HasPrefix(what, "led") && early) {
					t.Errorf("%q came without the witness", what)
				}
			}
		}
		await := func(what string, done func() bool) {
			eventually(t, what, func() bool {
				for _, event := range present.events.take() {
					event()
				}
				return done() || present.ctx.Err() != nil
			})
		}
		go func() {
			if present.record(present.ctx, fact) == nil {
				present.post(tell("recorded"))
			}
		}()
		await("the fact", shown)
		present.Confirm(leader.Led, tell("led"))
		present.Confirm(leader.Durable, tell("durable"))
		present.Confirm(leader.Witnessed, tell("witnessed"))
		await("what a long silence allows", func() bool { return told["led"] && told["durable"] && told["recorded"] })
		present.Confirm(leader.Led, tell("led again"))
		await("another round of the barrier", func() bool { return told["led again"] })
		away.Store(false)
		await("the witness", func() bool { return told["witnessed"] })
		return present.ctx.Err() == nil
	}
	number := 0
	eventually(t, "a term that lasts", func() bool {
		return slices.ContainsFunc(schedulers, func(s *bareScheduler) bool {
			present := s.current.Load()
			number++
			return present != nil && try(present, number)
		})
	})
}
