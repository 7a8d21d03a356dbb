package scheduler

import (
	"context"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/insight/usage"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/rpc/order"
	"github.com/quarrylabs/quarry/internal/scheduler/catalog"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A term is one spell of leadership, and its Leader's host. One goroutine, its loop,
// owns the fields below events; others reach them through post, ask and await.
type term struct {
	*scheduler
	number    uint64
	ctx       context.Context
	end       context.CancelFunc
	catalog   *catalog.Catalog
	snapshots *snapshotCache
	answers   answerRoom
	applied   broadcast
	proposals proposals
	orders    *order.Book
	losses    losses
	stuckPins stuckPins
	sought    sync.Map // by a lost pin's index, the reach of the last search for its content
	usage     usageKeeper
	winding   *winder
	events    *mailbox[func()]

	leader   *leader.Leader
	unstored map[uint64]*leader.Build // whose timings are on their way into the cache, by their acceptance's index

	epochs map[message.Epoch]context.Context // of the cells; each ends when the leader gives it up
	strays strays
}

func startTerm(s *scheduler, number uint64) *term {
	t := &term{
		scheduler: s, number: number, catalog: catalog.New(s.ledger.State()), snapshots: newSnapshotCache(), events: newMailbox[func()](),
		unstored: map[uint64]*leader.Build{}, answers: newAnswerRoom(s.heap),
		epochs: map[message.Epoch]context.Context{}, orders: order.NewBook(number), winding: newWinder(),
	}
	t.ctx, t.end = context.WithCancel(context.Background())
	retention, _ := s.config.Retention.Duration() // it has been validated
	batchRetention, _ := s.config.BatchRetention.Duration()
	t.leader = leader.New(leader.Config{
		Name: s.config.Name, Term: number, Ledger: s.ledger.State(), Caches: s.caches,
		Retention: retention, MaxBuilds: s.config.MaxBuilds, StepsBytes: s.heap / buildsDivisor,
		AtWork: s.box.Note, BatchRetention: batchRetention, Cells: s.config.Cells, Hosts: s.cellHosts,
		IsSilent: s.ledger.IsSilent,
	}, t)
	t.usage.Log, t.usage.restored = usage.NewLog(t.moment()), make(chan struct{})
	t.post(t.resumeUsage)
	t.post(t.resumeWindingUp)
	t.post(t.leader.Resume)
	t.leader.Appoint(t.startCell)
	go runLoop(t.ctx, "leader", t.events, t.leader.Tick, t.flush)
	go t.raiseProtocol()
	go t.deleteForgotten()
	go t.renewPins()
	go t.sparePins()
	go t.finishChanges()
	go t.employEvaluators()
	return t
}

func (*term) Now() time.Time { return time.Now() }

func (t *term) Stopwatch() time.Duration { return time.Duration(t.ledger.Stopwatch().GetCounted()) }

func (t *term) Backlog() time.Duration { return t.ledger.Backlog().Wait }

func (t *term) Propose(facts ...*wire.Fact) { t.ledger.Propose(t.number, facts...) }

func (t *term) Confirm(assurance leader.Assurance, done func()) {
	barrier := [...]func(context.Context) error{
		leader.Led: t.ledger.Leads, leader.Durable: t.ledger.Confirm, leader.Witnessed: t.ledger.ConfirmWitnessed,
	}[assurance]
	go func() {
		// Once this term has ended, the barrier may have been a later one's.
		if barrier(t.ctx) == nil && t.ctx.Err() == nil {
			t.post(done)
		}
	}()
}

func (t *term) post(event func()) { t.events.put(event) }

func (t *term) flush() {
	t.leader.Flush()
	t.counters.worked(t.leader.TakeCounts())
}
