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

// This file starts the cell for a leader, and carries its two streams: the leader's own, and its owner's.
// Each has its own delays, and the end of either ends the epoch.

// cellPatience is the silence after which a leader replaces the cell.
const cellPatience = 2 * time.Second

// An appointment is the streams of one epoch.
type appointment struct {
	leader.Appointment
	by   *term
	life *cellLife

	orders, reports   *kernel.End
	requests, answers *kernel.End
	encoder           message.Encoder
	decoder           message.Decoder
	heard             time.Duration // by the leader's age

	drained         map[*builder]bool // as the cell has said, and nobody has since asked it to undo
	toCell, toOwner []*transit
}

// A transit is a message between the owner and the cell, until its receiver has dealt with it.
type transit struct {
	builds  []string
	applied uint64
	arrived bool
}

func stillInTransit(all []*transit, heardOf uint64) []*transit {
	for len(all) > 0 && all[0].arrived && all[0].applied <= heardOf {
		all = all[1:]
	}
	return all
}

func (a *appointment) hasInTransit(build string) bool {
	names := func(t *transit) bool { return slices.Contains(t.builds, build) }
	return slices.ContainsFunc(a.toCell, names) || slices.ContainsFunc(a.toOwner, names)
}

func (t *term) startCell(appointed leader.Appointment) (leader.CellStream, owner.Stream) {
	a := &appointment{Appointment: appointed, by: t, heard: t.age, drained: map[*builder]bool{}}
	c := &cellLife{schedulerLife: t.schedulerLife, appointment: a}
	if choose := t.cluster.cellHost; choose != nil {
		c.schedulerLife = choose().life // which may be dead, or out of reach
	}
	t.appointment, a.life = a, c
	a.orders, a.reports = kernel.Connect(t.Process, c.Process)
	a.requests, a.answers = kernel.Connect(t.Process, c.Process)
	a.orders.OnClose, a.requests.OnClose, a.reports.OnClose, a.answers.OnClose = a.replace, a.replace, c.end, c.end
	t.streams, c.streams = append(t.streams, a.orders, a.requests), []*kernel.End{a.reports, a.answers}
	a.orders.Send(func() { c.host(a) })
	t.Every(leader.TickInterval, func() bool {
		if t.age-a.heard > cellPatience {
			a.replace()
		}
		return t.appointment == a && !t.ended
	})
	return orderStream{a}, requestStream{a}
}

// replace has the leader give up on the epoch, which may well run on.
func (a *appointment) replace() {
	t := a.by
	t.post(func() {
		if t.appointment == a {
			t.appointment = nil
			a.orders.Close()
			a.requests.Close()
			t.leader.Appoint(t.startCell)
		}
	})
}

// cell returns the term's, if that is running.
func (t *term) cell() *cellLife {
	if a := t.appointment; a != nil && a.life.cell != nil && a.life.Alive() && !a.life.ended {
		return a.life
	}
	return nil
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
	c, sent := s.life, &transit{applied: requests.Applied}
	for _, update := range requests.Builds {
		sent.builds = append(sent.builds, update.Build)
	}
	s.toCell = append(s.toCell, sent)
	encoded := proto.CloneOf(s.encoder.Encode(requests))
	s.requests.Send(func() {
		requests, err := s.decoder.Decode(encoded)
		c.cluster.must(err)
		c.post(func() {
			c.owner.Hear(requests)
			sent.arrived = true
		})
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
	t, sent := s.by, &transit{applied: answers.Applied}
	for _, delivery := range answers.Deliveries {
		sent.builds = append(sent.builds, delivery.Build)
	}
	s.toOwner = append(s.toOwner, sent)
	encoded := proto.CloneOf(answers.Wire())
	s.answers.Send(func() {
		answers, err := message.ToAnswers(encoded)
		t.cluster.must(err)
		t.post(func() {
			t.leader.Owner.Hear(requestStream{s.appointment}, answers)
			sent.arrived = true
		})
	})
}

// drainBuilders repeats what admins have asked for, as their commands do: each waits for its last answer.
func (t *term) drainBuilders() {
	for _, b := range t.cluster.builders {
		request := &wire.ChangeRequest{Name: b.Name, Action: wire.ChangeRequest_ACTION_DRAIN, Force: true}
		if t.changing[b] || !b.draining && !t.replica.State().Builder(b.Name).GetDraining() {
			continue
		}
		draining := b.draining
		if t.changing[b] = true; !draining {
			if request.Action = wire.ChangeRequest_ACTION_UNDRAIN; t.appointment != nil {
				delete(t.appointment.drained, b)
			}
		}
		t.leader.AskCell(message.FarmQuestion{Topic: message.Change, Change: request}, func(reply message.FarmReply) {
			if delete(t.changing, b); draining && reply.Change.Known {
				if t.appointment.drained[b] = true; reply.Change.WaitingFor == "" {
					t.cluster.checker.tally[tallyDrained]++
				}
			}
		})
	}
}
