package sim

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/leader"
	config "github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// This file hosts the production Shard, with simulated tasks, and carries its streams to its owner and the leader.

const (
	tallyEvaluations = "evaluations"
	tallyResets      = "shards reset for a stale receipt"

	schedulerPatience = 60 * time.Second
	// keepAlive is when gRPC would give up on a stream that has been silent.
	keepAlive = 5 * time.Second
)

func (l *schedulerLife) startShard() {
	shape := l.cluster.shape
	l.caches = leader.NewCacheWatch(func() config.Members { return l.members }, func() { l.shard.Memo().DoubtCache() })
	l.shard = shard.New(shard.Config{
		Ledger: l.replica.State(), Processors: 1, MemoBytes: shape.memoBytes, BuildsBytes: cmp.Or(shape.buildsBytes, 1<<30), MaxBuildBytes: 1 << 30,
		AuditShare: shape.auditShare, Silence: l.caches.Silence,
	}, shardHost{l})
	l.Every(shard.TickInterval, func() bool {
		l.shardTicks++
		l.shard.Tick(l.caches.Dead())
		return true
	})
}

type shardHost struct{ *schedulerLife }

func (h shardHost) Now() time.Time { return h.Monotonic() }

func (h shardHost) Start(e *shard.Evaluation) shard.Task {
	h.cluster.checker.tally[tallyEvaluations]++
	t := &task{host: h.schedulerLife}
	t.store = h.cluster.newStore(schedulerPatience, h.Go(func(*kernel.Task) { e.Finish(e.Run(context.Background(), t)) }))
	return t
}

// A task is the shard.Task and the shard.Runtime of one evaluation.
type task struct {
	*store
	host  *schedulerLife
	woken bool
}

// Stop takes effect a little later, as a cancelled context does.
func (t *task) Stop() { t.task.After(0, t.task.Stop) }

func (t *task) Wake() {
	t.woken = true
	t.task.Wake()
}

func (t *task) Wait(context.Context) error {
	t.task.WaitFor(func() bool { return t.woken })
	t.woken = false
	return nil
}

func (t *task) Compute(_ context.Context, work func()) error {
	if h := t.host; h != nil && h.cluster.shape.turn > 0 {
		now := h.cluster.Now()
		h.processorFree = max(h.processorFree, now) + h.cluster.shape.turn
		t.task.Sleep(h.processorFree - now)
	}
	work()
	t.task.Sleep(t.task.Within(2 * time.Millisecond))
	return nil
}

func (t *task) Sleep(_ context.Context, duration time.Duration) error {
	t.task.Sleep(duration)
	return nil
}

func (t *task) AwaitTurn(ctx context.Context) error { return t.Sleep(ctx, shard.TickInterval) }

// An evaluatorStream is the leader's end of its stream to a shard's owner.
type evaluatorStream struct {
	term      *term
	peer      *scheduler
	end       *kernel.End
	owner     *ownerLife
	evaluator *leader.Evaluator
	encoder   shard.Encoder
	decoder   shard.Decoder
	heard     time.Duration
	over      bool
	sent      namedOrders
}

// namedOrders counts the orders that were sent on a stream.
type namedOrders struct {
	count uint64
	named map[shard.Handle]uint64 // the last with news for each build
	all   uint64                  // the last with news for all
}

func (n *namedOrders) note(orders *shard.Orders) {
	if n.count++; n.named == nil {
		n.named = map[shard.Handle]uint64{}
	}
	for _, delivery := range orders.Deliveries {
		n.named[delivery.Build] = n.count
	}
	for _, record := range orders.Assigned {
		n.named[record.GetAcceptedIndex()] = n.count
	}
	if orders.Restate != nil {
		n.all = n.count
	}
}

func (n *namedOrders) last(build shard.Handle) uint64 { return max(n.named[build], n.all) }

// A shardLink is an owner's end of its stream to a shard, and a shardStream the other end.
type shardLink struct {
	owner   *ownerLife
	end     *kernel.End
	far     *shardStream
	decoder shard.Decoder
	// Of the orders that were sent, so many are reflected in the statuses that the owner has.
	sent      namedOrders
	reflected uint64
}

type shardStream struct {
	*schedulerLife
	end     *kernel.End
	far     *shardLink
	encoder shard.Encoder
	due     bool
	// Of the orders that were received, so many came before the last tick, at which the shard notes changes of status.
	received, sampled, ticks uint64
}

// employEvaluators opens a stream to each listed scheduler that has none.
func (t *term) employEvaluators() {
	for _, peer := range t.cluster.schedulers {
		if t.employed[peer.Name] == nil && peer.up() && !t.deaf &&
			t.members.Find(trust.RoleScheduler, peer.Name) != nil {
			t.employ(peer)
		}
	}
}

func (t *term) employ(peer *scheduler) {
	near := &evaluatorStream{term: t, peer: peer, heard: t.age}
	o := startOwner(peer.life, near)
	near.end, o.toLeader = kernel.Connect(t.Process, o.Process)
	near.owner, near.end.OnClose, o.toLeader.OnClose = o, near.HangUp, o.end
	t.employed[peer.Name], t.streams = near, append(t.streams, near.end)
	var index uint64
	near.evaluator, index = t.leader.ConnectEvaluator(peer.Name, near)
	near.end.Send(func() {
		far := o.toShard.far
		o.toShard.end.Send(func() { far.shard.Connect(far, t.number, index) })
	})
	t.Every(time.Second, func() bool {
		if t.age-near.heard > keepAlive {
			near.HangUp()
		}
		return !near.over && !t.ended
	})
}

func (s *evaluatorStream) Send(orders *shard.Orders) {
	if orders.Reset {
		s.term.cluster.checker.tally[tallyResets]++
	}
	message := proto.CloneOf(orders.Wire())
	s.sent.note(orders)
	s.end.Send(func() { s.owner.post(func() { s.owner.hearLeader(shard.ToOrders(message)) }) })
}

// carryReport takes a Report from the owner to the leader.
func (s *evaluatorStream) carryReport(report *shard.Report) {
	t, message := s.term, proto.CloneOf(s.encoder.Encode(report))
	s.owner.toLeader.Send(func() {
		report, err := s.decoder.Decode(message)
		t.cluster.must(err)
		s.heard = t.age
		t.post(func() { t.leader.Report(s.evaluator, s, report) })
	})
}

func connectShard(o *ownerLife, to *schedulerLife) *shardLink {
	near, far := &shardLink{owner: o}, &shardStream{schedulerLife: to}
	near.far, far.far = far, near
	near.end, far.end = kernel.Connect(o.Process, far.Process)
	near.end.OnClose, far.end.OnClose = o.end, func() { far.shard.Disconnect(far) }
	return near
}

func (s *shardLink) send(orders *shard.Orders) {
	if orders.Restate != nil {
		s.owner.unsure = false
		s.owner.cluster.checker.tally[tallyRestated]++
	}
	message := proto.CloneOf(orders.Wire())
	s.sent.note(orders)
	s.end.Send(func() {
		s.far.sample()
		s.far.received++
		decoded := shard.ToOrders(message)
		decoded.Restate = orders.Restate
		s.far.shard.Receive(s.far, decoded)
	})
}

func (s *shardStream) sample() uint64 {
	if s.ticks != s.shardTicks {
		s.ticks, s.sampled = s.shardTicks, s.received
	}
	return s.sampled
}

func (s *evaluatorStream) HangUp() {
	if t := s.term; !s.over {
		s.over = true
		s.end.Close()
		t.post(func() {
			t.leader.DisconnectEvaluator(s.evaluator, s)
			delete(t.employed, s.peer.Name)
		})
	}
}

func (s *shardStream) HangUp() { s.end.Close() }

func (s *shardStream) Notify() {
	if s.due {
		return
	}
	s.due = true
	s.After(s.Within(time.Millisecond), func() {
		s.due = false
		for report := s.shard.Next(s); report != nil; report = s.shard.Next(s) {
			message, near, sampled := proto.CloneOf(s.encoder.Encode(report)), s.far, s.sample()
			s.end.Send(func() {
				report, err := near.decoder.Decode(message)
				s.cluster.must(err)
				near.owner.post(func() {
					near.owner.hearShard(report)
					near.reflected = sampled
				})
			})
		}
	})
}
