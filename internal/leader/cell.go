package leader

import (
	"sync"

	"github.com/quarrylabs/quarry/internal/cell/message"
	"github.com/quarrylabs/quarry/internal/owner"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file begins and ends the cell's epochs, and holds the stream to it. Invariants:
//   - Only the present epoch's facts are proposed. One that has ended may run on, but it can record nothing. So it
//     passes on no result, and acknowledges no report: its builders keep those for the next.
//   - An epoch begins only once all facts of the last are applied. So it finds all that the last has recorded.

// A CellStream is the leader's end of its stream to a cell. Send must not block.
type CellStream interface {
	Send(orders *message.Orders)
}

// An Appointment is a host's order to start a cell.
type Appointment struct {
	Epoch message.Epoch
	Index uint64 // that the cell's copy of the ledger must reach first, in the epoch's term
}

type cell struct {
	epochs    uint64     // that have been appointed
	stream    CellStream // nil between epochs
	summary   message.Summary
	questions message.Questions[message.FarmQuestion, message.FarmReply]

	mu        sync.Mutex
	recording *message.Epoch // nil between epochs. The loop changes it under the lock
}

// Appoint ends the cell's epoch, if it has one, and has start begin the next. The host calls it as the term begins, and
// whenever a stream to the cell has ended. start returns the new streams, of the leader and of its Owner.
func (l *Leader) Appoint(start func(Appointment) (CellStream, owner.Stream)) {
	c := &l.cell
	epoch := message.Epoch{Term: l.config.Term, Number: c.epochs}
	c.epochs++
	c.setRecording(nil)
	c.stream = nil
	l.Owner.Disconnect(0)
	begin := func() {
		if c.epochs > epoch.Number+1 { // the host has asked for another since
			return
		}
		c.setRecording(&epoch)
		leaders, owners := start(Appointment{epoch, l.applied})
		c.stream = leaders
		c.questions.Repeat()
		l.Owner.Connect(0, owners)
		for _, e := range l.evaluators { // each states its wants again on its next stream
			l.dismiss(e)
		}
	}
	if epoch.Number == 0 {
		begin()
	} else {
		l.await(&wire.Fact{}, begin)
	}
}

func (c *cell) setRecording(epoch *message.Epoch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recording = epoch
}

func (c *cell) isIn(epoch message.Epoch) bool { return c.recording != nil && *c.recording == epoch }

// Record proposes the Facts of a cell's Report, unless its epoch has ended. It is safe for concurrent use, so that
// results need not wait for the loop.
func (l *Leader) Record(epoch message.Epoch, facts []*wire.Fact) {
	if len(facts) == 0 {
		return
	}
	now, ticks := l.host.Now(), l.timekeeper.ticks()
	for _, fact := range facts {
		if entry := fact.GetStepSucceeded().GetEntry(); entry != nil {
			entry.Recorded, entry.Ticks = now.UnixMicro(), ticks
		} else if rule := fact.GetQuarantined(); rule != nil {
			rule.Time, rule.Since = now.UnixMicro(), new(now.UnixMicro()+rule.GetSince())
			rule.Epoch = new(l.Epoch(now))
		}
	}
	l.cell.mu.Lock()
	defer l.cell.mu.Unlock()
	if l.cell.isIn(epoch) {
		l.host.Propose(facts...)
	}
}

// HearCell takes the rest of a Report, after Record.
func (l *Leader) HearCell(epoch message.Epoch, report *message.Report) {
	if !l.cell.isIn(epoch) {
		return
	}
	if report.Summary != nil {
		l.cell.summary = *report.Summary
	}
	l.cell.questions.Hear(report.Replies)
}

// AskCell replies once the cell, or a later epoch of it, has answered a question.
func (l *Leader) AskCell(question message.FarmQuestion, reply func(message.FarmReply)) {
	l.cell.questions.Ask(question, reply)
}

// ImagesSettled is false while a build that was accepted now would be tied to an image that is about to go, and until
// the cell has said otherwise for the first time.
func (l *Leader) ImagesSettled() bool { return l.cell.summary.ImagesSettled }

func (l *Leader) flushCell() {
	if questions := l.cell.questions.Unsent(); questions != nil && l.cell.stream != nil {
		l.cell.stream.Send(&message.Orders{Seen: message.Seen{Applied: l.applied}, Questions: questions})
	}
}
