package scheduler

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrylabs/quarry/internal/cell"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/monitor"
)

// This file hosts cells, each on a loop of its own. cellstreams.go joins them to the leader, and peers.go to
// each other.

// A cellHost is one epoch of a cell. Only its loop may call the Cell; others reach that through post and ask.
type cellHost struct {
	*cell.Cell
	name        cellName
	loads       uint64          // of the ledger's copy, when it began
	ctx         context.Context // ends with the epoch
	end         context.CancelFunc
	events      *mailbox[func()]
	posts       *mailbox[[]message.Post]       // of all cells, as the leader tells them
	latestPosts atomic.Pointer[[]message.Post] // the last of those that keepPeers has taken
	term        uint64                         // of its latest leader; the loop's own
	unheard     atomic.Int64                   // the outcomes among its events
}

func (c *cellHost) post(event func()) { c.events.put(event) }

// hostedCells are those of one scheduler.
type hostedCells struct {
	mu      sync.Mutex
	all     []*cellHost // replaced, never changed. Some may have ended
	changed broadcast   // a cell has come, or has heard of other posts
}

func (h *hostedCells) add(c *cellHost) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.all = append(slices.Clip(h.all), c)
	h.changed.raise()
	context.AfterFunc(c.ctx, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.all = slices.DeleteFunc(slices.Clone(h.all), func(other *cellHost) bool { return other == c })
	})
}

func (h *hostedCells) list() []*cellHost {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.all
}

// find returns the cell that is in an epoch, or nil.
func (h *hostedCells) find(epoch message.Epoch) *cellHost {
	return h.findFunc(func(c *cellHost) bool { return c.name.epoch == epoch })
}

func (h *hostedCells) findFunc(test func(*cellHost) bool) *cellHost {
	for _, c := range h.list() {
		if test(c) && c.ctx.Err() == nil {
			return c
		}
	}
	return nil
}

// beginPatience is how long a caller waits for an epoch, whose appointment may be slower than the news of it.
const beginPatience = 2 * time.Second

// await is findFunc for an epoch that may be about to begin.
func (h *hostedCells) await(ctx context.Context, test func(*cellHost) bool) (c *cellHost) {
	ctx, cancel := context.WithTimeout(ctx, beginPatience)
	defer cancel()
	_ = h.changed.until(ctx, func() bool { c = h.findFunc(test); return c != nil }) // c says how that ended
	return c
}

// appliedInCells runs on the ledger's goroutine. It also teaches the scheduler the runs of other schedulers' cells.
func (s *scheduler) appliedInCells(outcomes []ledger.Outcome) {
	var numbers []uint64
	for _, c := range s.cells.list() {
		if s.endIfReloaded(c); c.ctx.Err() == nil {
			c.hear(outcomes)
			numbers = append(numbers, c.name.epoch.Number)
		}
	}
	for i := range outcomes {
		fact := outcomes[i].Fact
		if fact.GetStepSucceeded().GetLikes() != 0 && !slices.Contains(numbers, message.ProposerOf(fact)) {
			s.history.AddRecorded(fact.GetStepSucceeded())
		}
	}
}

// maxUnheard bounds the outcomes that wait for a cell, since the ledger cannot. It is 5 s of the fastest farm's
// facts, and a loop that takes none for so long has hung.
const maxUnheard = 1 << 18

// hear ends a cell that is too far behind. The next epoch reads the ledger's state, and needs none of the facts.
func (c *cellHost) hear(outcomes []ledger.Outcome) {
	count := int64(len(outcomes))
	if c.unheard.Add(count)-count > maxUnheard {
		slog.Warn("ending a cell that has stopped following the ledger", "cell", c.name.number+1)
		c.end()
		return
	}
	c.post(func() {
		c.unheard.Add(-count)
		c.Applied(outcomes)
	})
}

// endIfReloaded ends a cell whose copy of the ledger has been replaced, since it has missed facts.
func (s *scheduler) endIfReloaded(c *cellHost) {
	if s.ledger.State().Position().Loads != c.loads {
		c.end()
	}
}

// A streamFunc is one end of a stream within this process, which encodes nothing.
type streamFunc[M any] struct{ send func(M) }

func (s *streamFunc[M]) Send(message M) { s.send(message) }

// hostCell begins an epoch, which ends with ctx at the latest. The ledger must have reached the appointment's index.
func (s *scheduler) hostCell(ctx context.Context, appointment leader.Appointment, reports cell.LeaderStream) *cellHost {
	noBuilderAfter, _ := s.config.NoBuilderAfter.Duration() // it has been validated
	c := &cellHost{
		name: cellName{appointment.Cell, appointment.Epoch}, loads: s.ledger.State().Position().Loads, term: appointment.Term,
		events: newMailbox[func()](), posts: newMailbox[[]message.Post](),
	}
	c.ctx, c.end = context.WithCancel(ctx)
	s.cells.add(c) // first, so that it misses no fact
	c.Cell = cell.New(cell.Config{
		Epoch: appointment.Epoch, Number: appointment.Cell, Routes: appointment.Routes, Lasting: appointment.Lasting,
		Ledger: s.ledger.State(), Caches: s.caches, History: &s.history, LeaseKey: s.config.LeaseKey,
		NoBuilderAfter: noBuilderAfter, Now: time.Now, Calling: s.builders.calling, Departed: s.builders.departed(),
		Unheard: s.unheardSchedulers,
	}, reports)

	go c.watchLoad(c.ctx)
	go s.keepPeers(c)
	tick := func() {
		s.endIfReloaded(c)
		c.Tick()
	}
	go runLoop(c.ctx, fmt.Sprint("cell-", appointment.Cell+1), c.events, tick, func() {
		if c.Flush() {
			c.events.ready.raise()
		}
		if s.counters.cellWorked(c.TakeCounts()); c.Over() {
			c.end()
		}
	})
	c.events.ready.raise() // for its first summary
	return c
}

// hostedCell is for an owner, which would have to restate all its wants if it called again.
func (s *scheduler) hostedCell(name cellName) (*cellHost, context.Context) {
	if c := s.cells.await(s.ctx, func(c *cellHost) bool { return c.name == name }); c != nil {
		return c, c.ctx
	}
	return nil, nil
}

// starvingLoad is in runnable threads for each processor. It is more than the slots of a builder on the same machine
// can make.
const starvingLoad = 12

func (c *cellHost) watchLoad(ctx context.Context) {
	for sleep(ctx, time.Second) == nil {
		if monitor.RunQueue() > starvingLoad {
			c.post(c.Links.Starved)
		}
	}
}

// askFarm has the leader put a question to the cells.
func (t *term) askFarm(ctx context.Context, question message.FarmQuestion) (message.FarmReply, error) {
	return await(ctx, t, func(reply func(message.FarmReply)) { t.leader.AskCells(question, reply) })
}

// askAbout has the owner put a question to the cells.
func (t *term) askAbout(ctx context.Context, question message.BuildQuestion) (message.BuildReply, error) {
	return await(ctx, t, func(reply func(message.BuildReply)) { t.leader.Owner.Ask(question, reply) })
}
