package sim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/cell"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/owner"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// This file starts the cells for a leader, and carries the two streams of each: the leader's own, and its owner's.
// Each has its own delays, and the end of either ends both.

// streamPatience is the silence after which either end gives up on those streams.
const streamPatience = 3 * time.Second

// An appointment is the streams of one epoch to one leader.
type appointment struct {
	leader.Appointment
	by     *term
	life   *cellLife
	over   bool // the leader has ended it
	owner  *cell.Owner
	pinged time.Duration // by the cell's age

	orders, reports   *kernel.End
	requests, answers *kernel.End
	encoder           message.Encoder
	decoder           message.Decoder
	heard             time.Duration // by the leader's age

	drained map[*builder]bool // as the cell has said, and nobody has since asked it to undo
}

func (t *term) startCell(appointed leader.Appointment) (leader.CellStream, owner.Stream) {
	a := &appointment{Appointment: appointed, by: t, heard: t.age, drained: map[*builder]bool{}}
	c := t.cluster.lives[a.Epoch]
	if c == nil {
		at := slices.IndexFunc(t.cluster.everyScheduler, func(s *scheduler) bool { return s.Name == appointed.Host })
		// Its host may be dead or out of reach, and an earlier leader may have ended before it could begin the epoch.
		c = &cellLife{schedulerLife: t.cluster.everyScheduler[at].life, appointment: a, ended: a.Epoch.Term != t.number}
		t.cluster.lives[a.Epoch] = c
	}
	t.appointments, a.life = append(t.appointments, a), c
	a.orders, a.reports = kernel.Connect(t.Process, c.Process)
	a.requests, a.answers = kernel.Connect(t.Process, c.Process)
	a.orders.OnClose, a.requests.OnClose, a.reports.OnClose, a.answers.OnClose = a.replace, a.replace, a.leave, a.leave
	t.streams = append(t.streams, a.orders, a.requests)
	a.orders.Send(func() { c.host(a) })
	t.Every(leader.TickInterval, func() bool {
		if a.orders.Send(func() { a.pinged = c.age }); t.age-a.heard > streamPatience {
			a.replace()
		}
		return !a.over && !t.ended
	})
	return orderStream{a}, requestStream{a}
}

func (t *term) hostFor(int) string {
	if choose := t.cluster.cellHost; choose != nil {
		return choose().Name
	}
	return t.Name
}

// hosts does not know which of them it can reach.
func (t *term) hosts() (names []string) {
	for _, s := range t.cluster.schedulers {
		if s.Name != t.Name && s.synced() {
			names = append(names, s.Name)
		}
	}
	return names
}

// joinOwner reports whether the owner's stream is open. It may reach the cell before the leader's does.
func (a *appointment) joinOwner() bool {
	if a.owner == nil && !a.answers.Closed() {
		a.owner = a.life.cell.ConnectOwner(answerStream{a})
	}
	return a.owner != nil
}

// leave is the end of the streams for the cell.
func (a *appointment) leave() {
	a.reports.Close()
	a.answers.Close()
	if c := a.life; !a.Lasting || c.cell == nil {
		c.end()
	} else {
		c.post(func() {
			if c.cell.DisconnectLeader(reportStream{a}); a.owner != nil {
				c.cell.DisconnectOwner(a.owner)
				a.owner = nil
			}
		})
	}
}

// replace has the leader give up on the epoch, which may well run on.
func (a *appointment) replace() { a.by.post(func() { a.by.leader.Replace(a.Epoch) }) }

// HangUp implements leader.CellStream.
func (s orderStream) HangUp() {
	t := s.by
	s.over = true
	t.appointments = slices.DeleteFunc(t.appointments, func(a *appointment) bool { return a == s.appointment })
	s.orders.Close()
	s.requests.Close()
}

// running returns the term's cells that are running, and whether those are all.
func (t *term) running() (cells []*cellLife, all bool) {
	for _, a := range t.appointments {
		if a.owner != nil && a.life.appointment == a && a.life.Alive() && !a.life.ended {
			cells = append(cells, a.life)
		}
	}
	return cells, len(cells) > 0 && len(cells) == cells[0].Routes.Cells()
}

// seatBuilders stands in for each builder's call to the leader, by which it learns where its cell is.
func (t *term) seatBuilders() {
	for _, b := range t.cluster.builders {
		l := b.life
		if !b.up() {
			continue
		}
		t.leader.Seat(b.Name, l.table.State(), func(post leader.Appointment) {
			a := t.appointments[slices.IndexFunc(t.appointments, func(a *appointment) bool { return a.Epoch == post.Epoch })]
			t.seatings++
			seated := seating{t.number, t.seatings}
			t.Send(l.Process, func() { l.hearOf(a.life, seated) })
		})
	}
}

type (
	orderStream   struct{ *appointment }
	requestStream struct{ *appointment }
	reportStream  struct{ *appointment }
	answerStream  struct{ *appointment }
)

func (s orderStream) Send(orders *message.Orders) {
	c, heard := s.life, message.ToOrders(proto.CloneOf(orders.Wire()))
	s.orders.Send(func() {
		c.post(func() {
			if c.cell.HearLeader(reportStream(s), heard) && heard.Posts != nil {
				c.posts = heard.Posts
				c.callPeers()
			}
		})
	})
}

func (s requestStream) Send(requests *message.Requests) {
	c := s.life
	encoded := proto.CloneOf(s.encoder.Encode(requests))
	s.requests.Send(func() {
		requests, err := s.decoder.Decode(encoded)
		c.cluster.must(err)
		c.post(func() {
			if s.joinOwner() {
				s.owner.Hear(requests)
			}
		})
	})
}

func (s reportStream) Send(report *message.Report) {
	t := s.by
	s.life.noteStops(report.Facts)
	report = message.ToReport(proto.CloneOf(report.Wire()))
	s.reports.Send(func() {
		s.heard = t.age
		t.leader.Record(s.Epoch, report.Facts)
		t.post(func() { t.leader.HearCell(s.Epoch, report) })
	})
}

func (s answerStream) Send(answers *message.Answers) {
	t := s.by
	encoded := proto.CloneOf(answers.Wire())
	s.answers.Send(func() {
		answers, err := message.ToAnswers(encoded)
		t.cluster.must(err)
		t.post(func() { t.leader.Owner.Hear(requestStream(s), answers) })
	})
}

// drainBuilders repeats what admins have asked for, as their commands do: each waits for its last answer.
func (t *term) drainBuilders() {
	for _, b := range t.cluster.builders {
		request := &wire.ChangeRequest{Name: b.Name, Action: wire.ChangeRequest_ACTION_DRAIN, Force: true}
		if t.changing[b] || !b.draining && !t.replica.State().Builder(b.Name).GetDraining() {
			continue
		}
		draining, asked := b.draining, slices.Clone(t.appointments)
		if t.changing[b] = true; !draining {
			request.Action = wire.ChangeRequest_ACTION_UNDRAIN
			for _, a := range asked {
				delete(a.drained, b)
			}
		}
		t.leader.AskCells(message.FarmQuestion{Topic: message.Change, Change: request}, func(reply message.FarmReply) {
			if delete(t.changing, b); draining && reply.Change.Known {
				for _, a := range asked {
					a.drained[b] = !a.over
				}
				if reply.Change.WaitingFor == "" {
					t.cluster.checker.tally[tallyDrained]++
				}
			}
		})
	}
}
