package sim

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/cell"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// This file hosts the production Cell on a scheduler, with a simulated loop, and serves the builders' streams.

const (
	tallyEpochs  = "epochs of a cell after a term's first"
	tallyResumed = "epochs that have outlasted a leader"
)

// A cellLife is one epoch of a cell.
type cellLife struct {
	*schedulerLife
	*appointment            // of its latest leader
	cell         *cell.Cell // nil until the scheduler's copy of the ledger has caught up
	posts        []message.Post
	loads        uint64 // of that copy, when the cell began
	ended        bool
	age          time.Duration // in ticks, so without pauses
	events       []func()

	heardOf, actedOn uint64            // the last fact that the cell has heard of, and that by its last turn
	stops            []*wire.Fact      // reported in this turn
	stopped          map[string]uint32 // by step, as last reported
	streams          []*kernel.End
	peers            map[int]*peerStream // the latest to each other cell
}

// host takes a leader's order to start the cell, or to go on with it.
func (c *cellLife) host(a *appointment) {
	if c.streams = append(c.streams, a.reports, a.answers); a.Term == c.Epoch.Term {
		c.start()
	} else if c.ended || c.cell == nil || a.Term < c.Term {
		a.leave()
	} else {
		c.cluster.checker.tally[tallyResumed]++
		c.appointment, a.pinged = a, c.age
		c.post(func() {
			c.cell.ConnectLeader(reportStream{a}, a.Index)
			if !a.joinOwner() {
				a.leave()
			}
		})
	}
}

func (c *cellLife) start() {
	l := c.schedulerLife
	l.cells = append(l.cells, c)
	c.followLedger()
	l.Every(cell.TickInterval, func() bool {
		if c.followLedger(); c.cell != nil {
			c.age += cell.TickInterval
			c.post(c.cell.Tick)
			c.post(c.callPeers)
			if c.Lasting && c.age-c.pinged > streamPatience && !c.reports.Closed() {
				c.leave()
			}
		}
		return !c.ended
	})
}

// followLedger begins the epoch once the copy is far enough. It ends it when the copy is replaced, or has a later term
// which the epoch cannot outlast.
func (c *cellLife) followLedger() {
	switch position := c.replica.State().Position(); {
	case c.ended:
	case position.Term > c.Epoch.Term && !c.Lasting || c.cell != nil && position.Loads != c.loads:
		c.end()
	case c.cell == nil && position.Term >= c.Epoch.Term && position.Facts >= c.Index:
		c.loads, c.heardOf, c.actedOn = position.Loads, position.Facts, position.Facts
		c.begin()
	}
}

func (c *cellLife) begin() {
	c.Notef("%s hosts cell %d in epoch %v", c.Name, c.Cell, c.Epoch)
	if c.Epoch.Number >= uint64(c.Routes.Cells()) {
		c.cluster.checker.tally[tallyEpochs]++
	}
	c.stopped = map[string]uint32{}
	for _, counts := range c.replica.State().Stops() {
		c.stopped[string(counts.GetId())] = counts.GetTimes()
	}
	c.cell = cell.New(cell.Config{
		Epoch: c.Epoch, Number: c.Cell, Routes: c.Routes, Lasting: c.Lasting,
		Ledger: c.replica.State(), Caches: c.caches, LeaseKey: []byte("key"), Now: c.Wall, Unheard: c.unheard,
		Broken: func(err error) { c.cluster.checker.failf(ruleEnds, "%v", err) },
	}, reportStream{c.appointment})
	c.joinOwner()
	c.peers = map[int]*peerStream{}
	c.After(0, c.turn) // for what has come meanwhile
}

func (c *cellLife) unheard() (names []string) {
	for _, s := range c.cluster.schedulers {
		if !s.up() || !c.Reaches(s.Machine) || !s.Reaches(c.Machine) {
			names = append(names, s.Name)
		}
	}
	return names
}

// end is the death of the cell alone.
func (c *cellLife) end() {
	if c.ended {
		return
	}
	c.Notef("epoch %v ends", c.Epoch)
	c.ended, c.cells = true, slices.DeleteFunc(c.cells, func(other *cellLife) bool { return other == c })
	for _, stream := range c.streams {
		stream.Close()
	}
}

// post hands an event to the cell's loop.
func (c *cellLife) post(event func()) {
	if c.events = append(c.events, event); len(c.events) == 1 {
		c.After(c.Within(time.Millisecond), c.turn)
	}
}

func (c *cellLife) turn() {
	if c.ended || c.cell == nil || len(c.events) == 0 {
		return
	}
	events := c.events
	c.events = nil
	drained := maps.Clone(c.drained)
	for _, event := range events {
		event()
	}
	if more := c.cell.Flush(); c.cell.Over() {
		c.end()
	} else if more {
		c.post(func() {})
	}
	c.actedOn = c.heardOf
	c.cluster.checker.judgeTurn(c, drained)
}

// noteStops takes the facts of a Report, as they leave.
func (c *cellLife) noteStops(facts []*wire.Fact) {
	for _, fact := range facts {
		if counts := fact.GetStepStopped(); counts != nil {
			if counts.GetTimes() > c.stopped[string(counts.GetId())] {
				c.stops = append(c.stops, fact)
			}
			c.stopped[string(counts.GetId())] = counts.GetTimes()
		}
	}
}

// inspect is for the checker, which needs no message.
func (c *cellLife) inspect(build string, topic message.BuildTopic) message.BuildReply {
	return c.cell.Inspect(message.BuildQuestion{Build: build, Topic: topic})
}

// A workStream is the cell's end of a builder's stream.
type workStream struct {
	cell       *cellLife
	end        *kernel.End
	builder    *builderLife
	connection cell.Connection
	greeted    bool
	fates      []*leaseFate // of the leases that went on it
}

func (s *workStream) Send(message *wire.LeaderMessage) {
	fates := s.builder.cluster.checker.sent(s, message)
	s.end.Send(func() {
		for _, fate := range fates {
			fate.arrived = true
		}
		s.builder.receive(message)
	})
}

func (s *workStream) HangUp() { s.end.Close() }

// receive takes a builder's message.
func (c *cellLife) receive(stream *workStream, message *wire.BuilderMessage) {
	switch {
	case c.ended:
		stream.HangUp()
	case stream.greeted:
		c.cluster.checker.heard(stream, message)
		c.post(func() { c.cell.HearBuilder(stream.connection, message) })
	default:
		stream.greeted, c.streams = true, append(c.streams, stream.end)
		stream.end.OnClose = func() { c.post(func() { c.cell.Links.Disconnect(stream.connection) }) }
		c.post(func() {
			var err error
			stream.connection, err = c.cell.ConnectBuilder(stream.builder.Name, "", stream, message)
			if errors.Is(err, cell.ErrOtherCell) {
				stream.HangUp()
			} else {
				c.cluster.must(err)
			}
		})
	}
}
