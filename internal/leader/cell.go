package leader

import (
	"slices"
	"sync"

	"github.com/quarrylabs/quarry/internal/cell/message"
	"github.com/quarrylabs/quarry/internal/cell/route"
	"github.com/quarrylabs/quarry/internal/owner"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file begins and ends the cells' epochs, and holds the streams to them. Invariants:
//   - Only the facts of present epochs are proposed. One that has ended may run on, but it can record nothing. So it
//     passes on no result, and acknowledges no report: its builders keep those for the next.
//   - An epoch begins only once all facts of the cell's last are applied. So it finds all that the last has recorded.

// A CellStream is the leader's end of its stream to a cell. Neither method may block.
type CellStream interface {
	Send(orders *message.Orders)
	// HangUp ends the stream, and the epoch with it.
	HangUp()
}

// An Appointment is a host's order to start a cell.
type Appointment struct {
	message.Post
	Cell   int
	Routes route.Table
	Index  uint64 // that the cell's copy of the ledger must reach first, in the epoch's term
}

// A Starter has a cell begin an epoch. It returns the new streams, of the leader and of its Owner.
type Starter func(Appointment) (CellStream, owner.Stream)

type cells struct {
	start     Starter
	epochs    uint64 // that have begun
	routes    route.Table
	all       []*cell
	revision  uint64 // of the Map
	inquiries []*inquiry

	mu        sync.Mutex
	recording map[message.Epoch]bool // the loop changes it under the lock
}

type cell struct {
	post      message.Post
	stream    CellStream // nil between epochs
	summary   message.Summary
	questions message.Questions[message.FarmQuestion, message.FarmReply]
}

// Appoint begins the first epoch of each cell. The host calls it as the term begins.
func (l *Leader) Appoint(start Starter) {
	l.cells.start = start
	l.beginCells(l.config.Ledger.Cells())
}

func (l *Leader) beginCells(table *wire.CellTable) {
	cs := &l.cells
	cs.routes, cs.all = route.FromWire(table), nil
	l.Owner.Reroute(cs.routes)
	for range cs.routes.Cells() {
		cs.all = append(cs.all, &cell{})
	}
	for number := range cs.all {
		l.beginEpoch(number)
	}
	for _, asked := range slices.Clone(cs.inquiries) {
		l.inquire(asked)
	}
}

// Replace ends an epoch, unless that has ended, and has the cell begin the next. The host calls it when a stream to the
// cell has ended, or is silent.
func (l *Leader) Replace(epoch message.Epoch) {
	number := l.cells.numberOf(epoch)
	if number < 0 {
		return
	}
	c := l.cells.all[number]
	l.endEpoch(number)
	l.await(&wire.Fact{}, func() {
		if slices.Contains(l.cells.all, c) && !l.division.underWay {
			l.beginEpoch(number)
		}
	})
}

// numberOf returns the cell that is in an epoch, or -1.
func (cs *cells) numberOf(epoch message.Epoch) int {
	return slices.IndexFunc(cs.all, func(c *cell) bool { return c.stream != nil && c.post.Epoch == epoch })
}

func (l *Leader) beginEpoch(number int) {
	cs, c := &l.cells, l.cells.all[number]
	c.post = message.Post{Host: l.config.Name, Epoch: message.Epoch{Term: l.config.Term, Number: cs.epochs}}
	if l.config.HostFor != nil {
		c.post.Host = l.config.HostFor(number)
	}
	cs.epochs++
	cs.setRecording(c.post.Epoch, true)
	leaders, owners := cs.start(Appointment{Post: c.post, Cell: number, Routes: cs.routes, Index: l.applied})
	c.stream = leaders
	c.questions.Repeat()
	l.Owner.Connect(number, owners)
	if l.config.Ledger.Protocol() < 10 { // a shard of 0.9 states its wants again only on a new stream
		for _, e := range l.evaluators {
			l.dismiss(e)
		}
	}
}

func (l *Leader) endEpoch(number int) {
	if c := l.cells.all[number]; c.stream != nil {
		l.cells.setRecording(c.post.Epoch, false)
		c.stream.HangUp()
		c.stream, c.post = nil, message.Post{}
		l.Owner.Disconnect(number)
	}
}

func (cs *cells) setRecording(epoch message.Epoch, recording bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.revision++; recording {
		cs.recording[epoch] = true
	} else {
		delete(cs.recording, epoch)
	}
}

// Map says where the cells are.
func (l *Leader) Map() message.Map {
	m := message.Map{Routes: l.cells.routes}
	for _, c := range l.cells.all {
		m.Cells = append(m.Cells, c.post)
	}
	return m
}

// MapRevision changes whenever the Map does.
func (l *Leader) MapRevision() uint64 { return l.cells.revision }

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
	l.cells.mu.Lock()
	defer l.cells.mu.Unlock()
	if l.cells.recording[epoch] {
		l.host.Propose(facts...)
	}
}

// HearCell takes the rest of a Report, after Record.
func (l *Leader) HearCell(epoch message.Epoch, report *message.Report) {
	number := l.cells.numberOf(epoch)
	if number < 0 {
		return
	}
	c := l.cells.all[number]
	if report.Summary != nil {
		c.summary = *report.Summary
	}
	c.questions.Hear(report.Replies)
}

// An inquiry is a question to all cells. If the farm is divided anew, it begins again.
type inquiry struct {
	question message.FarmQuestion
	reply    func(message.FarmReply)
}

// AskCells replies, with what the cells say together, once each has answered a question in some epoch.
func (l *Leader) AskCells(question message.FarmQuestion, reply func(message.FarmReply)) {
	asked := &inquiry{question, reply}
	l.cells.inquiries = append(l.cells.inquiries, asked)
	l.inquire(asked)
}

func (l *Leader) inquire(asked *inquiry) {
	cs := &l.cells
	parts, left := make([]message.FarmReply, len(cs.all)), len(cs.all)
	for number, c := range cs.all {
		c.questions.Ask(asked.question, func(part message.FarmReply) {
			if parts[number], left = part, left-1; left == 0 {
				cs.inquiries = slices.DeleteFunc(cs.inquiries, func(other *inquiry) bool { return other == asked })
				asked.reply(message.SumReplies(parts))
			}
		})
	}
}

// allCells reports whether every cell's latest summary passes a test.
func (l *Leader) allCells(test func(*message.Summary) bool) bool {
	return !slices.ContainsFunc(l.cells.all, func(c *cell) bool { return !test(&c.summary) })
}

// ImagesSettled is false while a build that was accepted now would be tied to an image that is about to go, and until
// each cell has said otherwise for the first time.
func (l *Leader) ImagesSettled() bool {
	return l.allCells(func(s *message.Summary) bool { return s.ImagesSettled })
}

// queues returns those of all cells.
func (l *Leader) queues() (sum message.Queues) {
	for _, c := range l.cells.all {
		sum.Steps, sum.Lines = sum.Steps+c.summary.Steps, append(sum.Lines, c.summary.Lines...)
	}
	return sum
}

func (l *Leader) flushCells() {
	l.seatWaiting()
	for _, c := range l.cells.all {
		if questions := c.questions.Unsent(); questions != nil && c.stream != nil {
			c.stream.Send(&message.Orders{Seen: message.Seen{Applied: l.applied}, Questions: questions})
		}
	}
}
