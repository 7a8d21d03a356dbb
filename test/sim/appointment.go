package sim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/cell/message"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/owner"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// This file starts the cells for a leader, and carries the two streams of each: the leader's own, and its owner's.
// Each has its own delays, and the end of either ends the epoch.

// cellPatience is the silence after which a leader replaces a cell.
const cellPatience = 2 * time.Second

// An appointment is the streams of one epoch.
type appointment struct {
	leader.Appointment
	by   *term
	life *cellLife
	over bool // the leader has ended it

	orders, reports   *kernel.End
	requests, answers *kernel.End
	encoder           message.Encoder
	decoder           message.Decoder
	heard             time.Duration // by the leader's age

	drained map[*builder]bool // as the cell has said, and nobody has since asked it to undo
}

func (t *term) startCell(appointed leader.Appointment) (leader.CellStream, owner.Stream) {
	a := &appointment{Appointment: appointed, by: t, heard: t.age, drained: map[*builder]bool{}}
	c := &cellLife{schedulerLife: t.schedulerLife, appointment: a}
	if appointed.Host != t.Name {
		at := slices.IndexFunc(t.cluster.everyScheduler, func(s *scheduler) bool { return s.Name == appointed.Host })
		c.schedulerLife = t.cluster.everyScheduler[at].life // which may be dead, or out of reach
	}
	t.appointments, a.life = append(t.appointments, a), c
	a.orders, a.reports = kernel.Connect(t.Process, c.Process)
	a.requests, a.answers = kernel.Connect(t.Process, c.Process)
	a.orders.OnClose, a.requests.OnClose, a.reports.OnClose, a.answers.OnClose = a.replace, a.replace, c.end, c.end
	t.streams, c.streams = append(t.streams, a.orders, a.requests), []*kernel.End{a.reports, a.answers}
	a.orders.Send(func() { c.host(a) })
	t.Every(leader.TickInterval, func() bool {
		if t.age-a.heard > cellPatience {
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
		if a.life.cell != nil && a.life.Alive() && !a.life.ended {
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
		t.leader.Seat(b.Name, l.table.State(), func(post message.Post) {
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
	reportStream  struct{ *cellLife }
	answerStream  struct{ *cellLife }
)

func (s orderStream) Send(orders *message.Orders) {
	c := s.life
	s.orders.Send(func() { c.post(func() { c.cell.HearLeader(orders) }) })
}

func (s requestStream) Send(requests *message.Requests) {
	c := s.life
	encoded := proto.CloneOf(s.encoder.Encode(requests))
	s.requests.Send(func() {
		requests, err := s.decoder.Decode(encoded)
		c.cluster.must(err)
		c.post(func() { c.owner.Hear(requests) })
	})
}

func (s reportStream) Send(report *message.Report) {
	t := s.by
	s.noteStops(report.Facts)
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
		t.post(func() { t.leader.Owner.Hear(requestStream{s.appointment}, answers) })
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
