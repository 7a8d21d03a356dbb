package sim

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/leader/share"
	config "github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// This file hosts the production Share, with simulated tasks, and carries its streams to the leader.

const (
	tallyEvaluations = "evaluations"
	tallyResets      = "shares reset for a stale receipt"

	schedulerPatience = 60 * time.Second
	// keepAlive is when gRPC would give up on a stream that has been silent.
	keepAlive = 5 * time.Second
)

func (l *schedulerLife) startShare() {
	shape := l.cluster.shape
	l.caches = leader.NewCacheWatch(func() config.Members { return l.members }, func() { l.share.Memo().DoubtCache() })
	l.share = share.New(share.Config{
		Ledger: l.replica.State(), Processors: 1, MemoBytes: shape.memoBytes, BuildsBytes: cmp.Or(shape.buildsBytes, 1<<30), MaxBuildBytes: 1 << 30,
		AuditShare: shape.auditShare,
	}, shareHost{l})
	l.Every(share.TickInterval, func() bool {
		l.share.Tick(l.caches.Dead())
		return true
	})
}

type shareHost struct{ *schedulerLife }

func (h shareHost) Now() time.Time { return h.Monotonic() }

func (h shareHost) Start(e *share.Evaluation) share.Task {
	h.cluster.checker.tally[tallyEvaluations]++
	t := &task{}
	t.store = h.cluster.newStore(schedulerPatience, h.Go(func(*kernel.Task) { e.Finish(e.Run(context.Background(), t)) }))
	return t
}

// A task is the share.Task and the share.Runtime of one evaluation.
type task struct {
	*store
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
	work()
	t.task.Sleep(t.task.Within(2 * time.Millisecond))
	return nil
}

func (t *task) Sleep(_ context.Context, duration time.Duration) error {
	t.task.Sleep(duration)
	return nil
}

// An evaluatorStream is the leader's end of its stream to a share, and a shareStream the other end.
type evaluatorStream struct {
	term      *term
	peer      *scheduler
	end       *kernel.End
	far       *shareStream
	evaluator *leader.Evaluator
	decoder   share.Decoder
	heard     time.Duration
	over      bool
}

type shareStream struct {
	*schedulerLife
	end     *kernel.End
	far     *evaluatorStream
	encoder share.Encoder
	due     bool
}

// employEvaluators opens a stream to each listed scheduler that has none.
func (t *term) employEvaluators() {
	for _, peer := range t.cluster.schedulers {
		if !t.employed[peer.Name] && peer.up() && t.members.Find(trust.RoleScheduler, peer.Name) != nil {
			t.employ(peer)
		}
	}
}

func (t *term) employ(peer *scheduler) {
	near, far := &evaluatorStream{term: t, peer: peer, heard: t.age}, &shareStream{schedulerLife: peer.life}
	near.far, far.far = far, near
	near.end, far.end = kernel.Connect(t.Process, far.Process)
	near.end.OnClose, far.end.OnClose = near.HangUp, func() { far.share.Disconnect(far) }
	t.employed[peer.Name], t.streams = true, append(t.streams, near.end)
	var index uint64
	near.evaluator, index = t.leader.ConnectEvaluator(peer.Name, near)
	near.end.Send(func() { far.share.Connect(far, t.number, index) })
	t.Every(time.Second, func() bool {
		if t.age-near.heard > keepAlive {
			near.HangUp()
		}
		return !near.over && !t.ended
	})
}

func (s *evaluatorStream) Send(orders *share.Orders) {
	if orders.Reset {
		s.term.cluster.checker.tally[tallyResets]++
	}
	message := proto.CloneOf(orders.Wire())
	s.end.Send(func() { s.far.share.Receive(s.far, share.ToOrders(message)) })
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

func (s *shareStream) HangUp() { s.end.Close() }

func (s *shareStream) Notify() {
	if s.due {
		return
	}
	s.due = true
	s.After(s.Within(time.Millisecond), func() {
		s.due = false
		for report := s.share.Next(s); report != nil; report = s.share.Next(s) {
			message, near := proto.CloneOf(s.encoder.Encode(report)), s.far
			s.end.Send(func() {
				report, err := near.decoder.Decode(message)
				s.cluster.must(err)
				near.heard = near.term.age
				near.term.post(func() { near.term.leader.Report(near.evaluator, near, report) })
			})
		}
	})
}
