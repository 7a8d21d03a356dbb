package leader

import (
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/owner"
	"github.com/quarrylabs/quarry/internal/route"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file begins and ends the cells' epochs, and holds the streams to them. Invariants:
//   - Only the facts of present epochs are proposed. One that has ended may run on, but it can record nothing. So it
//     passes on no result, and acknowledges no report: its builders keep those for the next.
//   - An epoch begins only once all facts of the cell's last are applied. So it finds all that the last has recorded.
//   - An epoch on another scheduler is lasting: it begins only once the ledger has its post, and a later leader goes on
//     with it. So a post in the ledger is always of the last epoch of that cell that has recorded anything.

// A CellStream is the leader's end of its stream to a cell. Neither method may block.
type CellStream interface {
	Send(orders *message.Orders)
	HangUp()
}

// An Appointment is a host's order to start a cell, or to go on with an epoch of an earlier term.
type Appointment struct {
	message.Post
	Cell    int // its number
	Routes  route.Table
	Lasting bool   // see cell.Config
	Term    uint64 // of the leader
	Index   uint64 // that the cell's copy of the ledger must reach first, in that term
}

// A Starter has a cell begin an epoch. It returns the new streams, of the leader and of its Owner.
type Starter func(Appointment) (CellStream, owner.Stream)

// cells is the leader's side of all cells.
type cells struct {
	start     Starter
	epochs    uint64      // the number of the next
	routes    route.Table // of the present division
	all       []*cell     // by number, up to cluster.MaxCells
	revision  uint64      // of the Map
	inquiries []*inquiry  // that some cell has yet to answer
	changes   []*inquiry  // of builders; only the first is under way

	mu        sync.Mutex
	recording map[message.Epoch]bool // those whose facts are proposed. The loop changes it under the lock
}

// A cell is the leader's side of one, for as long as the division lasts.
type cell struct {
	Appointment                     // zero between epochs
	stream      CellStream          // nil between epochs
	mapped      uint64              // the revision of the Map that it has had
	moves       []*wire.BuilderMove // to order at the next Flush
	spoken      bool                // the summary is of this epoch
	hosting
	summary   message.Summary                                            // the latest, of any epoch
	questions message.Questions[message.FarmQuestion, message.FarmReply] // the next epoch gets those that are open
}

// Appoint begins the first epoch of each cell. The host calls it as the term begins.
func (l *Leader) Appoint(start Starter) {
	l.cells.start = start
	for number := range int(l.config.Ledger.Cells().GetCells()) {
		// Facts are known by their numbers alone, and those of epoch 0 are like the leader's own.
		l.cells.epochs = max(l.cells.epochs, l.config.Ledger.CellPost(number).GetNumber()+1)
	}
	l.beginCells(l.config.Ledger.Cells())
}

func (l *Leader) beginCells(table *wire.CellTable) {
	cs := &l.cells
	cs.routes, cs.all = route.FromWire(table), nil
	cs.revision++ // even if no epoch can begin yet, or owners would take the farm for one cell
	l.Owner.Reroute(cs.routes)
	for range cs.routes.Cells() {
		cs.all = append(cs.all, &cell{})
	}
	var vacant []int
	for number := range cs.all {
		post := message.ToPost(l.config.Ledger.CellPost(number))
		if post.Host == l.config.Name || slices.Contains(l.hosts(), post.Host) {
			cs.all[number].host = post.Host
			l.startEpoch(number, post, true)
		} else {
			vacant = append(vacant, number)
		}
	}
	for _, number := range vacant {
		l.beginEpoch(number, false)
	}
	for _, asked := range slices.Clone(cs.inquiries) {
		l.inquire(asked)
	}
}

// replace ends a cell's epoch, and has it begin the next.
func (l *Leader) replace(number int) {
	l.endEpoch(number)
	l.beginEpoch(number, true)
}

// numberOf returns the cell that is in an epoch, or -1.
func (cs *cells) numberOf(epoch message.Epoch) int {
	return slices.IndexFunc(cs.all, func(c *cell) bool { return c.stream != nil && c.Epoch == epoch })
}

// beginEpoch is told whether facts of the last may still be on their way.
func (l *Leader) beginEpoch(number int, unapplied bool) {
	cs, c := &l.cells, l.cells.all[number]
	c.host = l.chooseHost(number)
	post := message.Post{Host: c.host, Epoch: message.Epoch{Term: l.config.Term, Number: cs.nextNumber()}}
	lasting := post.Host != l.config.Name && len(cs.all) > 1
	start := func() {
		if slices.Contains(cs.all, c) && !l.division.underWay {
			l.startEpoch(number, post, lasting)
		}
	}
	switch {
	case lasting:
		l.await(&wire.Fact{Kind: &wire.Fact_CellPosted{CellPosted: post.Wire(number)}}, start)
	case l.config.Ledger.CellPost(number) != nil:
		l.await(&wire.Fact{Kind: &wire.Fact_CellPosted{CellPosted: message.Post{}.Wire(number)}}, start)
	case unapplied:
		l.await(&wire.Fact{}, start)
	default:
		start()
	}
}

// nextNumber goes round, since numbers rise from term to term for as long as some epoch lasts.
func (cs *cells) nextNumber() uint64 {
	for {
		number := cs.epochs % message.EpochNumbers
		cs.epochs++
		inUse := slices.ContainsFunc(cs.all, func(c *cell) bool { return c.stream != nil && c.Epoch.Number == number })
		if !inUse && (number > 0 || len(cs.all) == 1) {
			return number
		}
	}
}

func (l *Leader) startEpoch(number int, post message.Post, lasting bool) {
	cs, c := &l.cells, l.cells.all[number]
	c.Appointment = Appointment{
		Post: post, Cell: number, Routes: cs.routes, Lasting: lasting, Term: l.config.Term, Index: l.applied,
	}
	c.watch, c.mapped = watch{heard: l.now, caughtUp: l.now, gained: l.now}, 0
	cs.setRecording(post.Epoch, true)
	leaders, owners := cs.start(c.Appointment)
	c.stream = leaders
	c.questions.Repeat()
	l.Owner.Connect(number, owners)
}

func (l *Leader) endEpoch(number int) {
	if c := l.cells.all[number]; c.stream != nil {
		l.cells.setRecording(c.Epoch, false)
		c.stream.HangUp()
		c.stream, c.Appointment, c.spoken = nil, Appointment{}, false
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
		m.Cells = append(m.Cells, c.Post)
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
	for i, fact := range facts {
		if entry := fact.GetStepSucceeded().GetEntry(); entry != nil {
			entry.Recorded, entry.Ticks = now.UnixMicro(), ticks
		} else if rule := fact.GetQuarantined(); rule != nil {
			rule = proto.CloneOf(rule) // a lasting epoch may send it again
			rule.Time, rule.Since = now.UnixMicro(), new(min(rule.GetTime(), now.UnixMicro())+rule.GetSince())
			rule.Epoch = new(l.Epoch(now))
			facts[i] = &wire.Fact{Proposal: fact.GetProposal(), Kind: &wire.Fact_Quarantined{Quarantined: rule}}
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
	if c.heard = l.now; report.Summary != nil {
		if report.Summary.Applied > c.summary.Applied {
			c.gained = l.now
		}
		c.summary, c.spoken = *report.Summary, true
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
	if asked := (&inquiry{question, reply}); question.Topic != message.Change {
		l.beginInquiry(asked)
	} else if l.cells.changes = append(l.cells.changes, asked); len(l.cells.changes) == 1 {
		l.changeBuilder()
	}
}

// changeBuilder begins the first change that waits. The next begins once the ledger has this one, so that two cells
// cannot each drain a builder in the belief that the other's remains.
func (l *Leader) changeBuilder() {
	asked := l.cells.changes[0]
	wasDrained := l.config.Ledger.Builder(asked.question.Change.GetName()).GetDraining() // the admin asks until it is idle
	next := func() {
		if l.cells.changes = l.cells.changes[1:]; len(l.cells.changes) > 0 {
			l.changeBuilder()
		}
	}
	l.beginInquiry(&inquiry{asked.question, func(reply message.FarmReply) {
		asked.reply(reply)
		if len(l.cells.all) == 1 || wasDrained {
			next()
		} else {
			l.await(&wire.Fact{}, next) // the cell's fact came before its reply
		}
	}})
}

func (l *Leader) beginInquiry(asked *inquiry) {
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
		if c.stream == nil {
			continue
		}
		orders := &message.Orders{Seen: message.Seen{Applied: l.applied}, Questions: c.questions.Unsent(), Moves: c.moves}
		if c.moves = nil; c.mapped != l.cells.revision && len(l.cells.all) > 1 {
			c.mapped, orders.Posts = l.cells.revision, l.Map().Cells
		}
		if len(orders.Posts)+len(orders.Questions)+len(orders.Moves) > 0 {
			c.stream.Send(orders)
		}
	}
}
