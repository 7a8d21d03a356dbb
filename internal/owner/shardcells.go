package owner

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
)

// This file keeps a ShardOwner's streams to the cells open. Invariants:
//   - After a stream is lost, the shard states that cell's wants again. Until it has heard that it must, no
//     cell is told that a build has come to rest. A new epoch would stop the steps that it had yet to be asked for.
//   - An empty answer reaches the shard only after the leader's orders about every fact that its cell knew of. The
//     build may have moved to another image, and would otherwise ask again with the old one. No other answer waits.

// A CellStream is a Stream that its owner can end.
type CellStream interface {
	Stream
	HangUp()
}

type cellStreams struct {
	all      []cellStream  // by cell; nil until the leader's first Map
	restated uint64        // the number of the orders by which the shard was last told to state wants again
	probing  bool          // the cells owe a reply
	probed   time.Duration // since when
	waited   time.Duration // for the last reply
}

type cellStream struct {
	post   message.Post
	stream CellStream    // nil between streams
	heard  bool          // on that stream
	lost   bool          // some of its wants may be, and the shard has not been told
	spoke  time.Duration // when the cell last did, on any
}

// hasStated takes the number of orders that the shard had when it made a Report.
func (c *cellStreams) hasStated(orders uint64) bool { return !c.anyLost() && orders >= c.restated }

func (c *cellStreams) anyLost() bool {
	return slices.ContainsFunc(c.all, func(c cellStream) bool { return c.lost })
}

func (s *ShardOwner) setMap(m message.Map) {
	if s.cells.all == nil || !proto.Equal(m.Routes.Wire(), s.owner.config.Routes.Wire()) {
		for number := range s.cells.all {
			s.hangUp(number)
		}
		s.cells.all = slices.Repeat([]cellStream{{lost: s.cells.anyLost()}}, len(m.Cells))
		s.owner.Reroute(m.Routes)
	}
	for number, post := range m.Cells {
		if s.cells.all[number].post != post {
			s.hangUp(number)
			s.cells.all[number].post = post
		}
	}
	s.dial()
}

func (s *ShardOwner) hangUp(number int) {
	if c := &s.cells.all[number]; c.stream != nil {
		c.stream.HangUp()
		c.stream, c.heard, c.lost = nil, false, true
		s.owner.Disconnect(number)
	}
}

func (s *ShardOwner) dial() {
	for number := range s.cells.all {
		switch c := &s.cells.all[number]; {
		case c.post == message.Post{}:
			c.lost = true
		case c.stream == nil:
			c.stream = s.config.Dial(number, c.post)
			s.owner.Connect(number, c.stream)
		}
	}
	if !s.cells.probing {
		s.cells.probing, s.cells.probed = true, s.owner.now
		s.owner.WhenTaken(func() { s.cells.probing, s.cells.waited = false, s.owner.now-s.cells.probed })
	}
}

func (s *ShardOwner) tickCells() {
	if s.cells.all != nil {
		s.dial()
	}
}

// cellWait returns how long the slowest cell took over its last reply, or has taken over the next.
func (s *ShardOwner) cellWait() time.Duration {
	if !s.cells.probing {
		return s.cells.waited
	}
	return max(s.cells.waited, s.owner.now-s.cells.probed)
}

func (s *ShardOwner) cellSilence() (longest time.Duration) {
	for _, c := range s.cells.all {
		longest = max(longest, s.owner.now-c.spoke)
	}
	return min(longest, s.cellWait())
}

func (s *ShardOwner) numberOf(stream CellStream) int {
	return slices.IndexFunc(s.cells.all, func(c cellStream) bool { return c.stream == stream })
}

// Lost says that a stream to a cell has ended. The next Tick opens another.
func (s *ShardOwner) Lost(stream CellStream) {
	if number := s.numberOf(stream); number >= 0 {
		s.hangUp(number)
	}
}

// HearCell takes the next message of a stream.
func (s *ShardOwner) HearCell(from CellStream, answers *message.Answers) {
	number := s.numberOf(from)
	if number < 0 {
		return
	}
	c := &s.cells.all[number]
	c.heard, c.spoke, s.toShard.applied = true, s.owner.now, max(s.toShard.applied, answers.Applied)
	hasEmpty := func(d message.Delivery) bool { return slices.ContainsFunc(d.Answers, isEmpty) }
	if !slices.ContainsFunc(answers.Deliveries, hasEmpty) {
		atOnce := *answers
		atOnce.Applied, answers = 0, &atOnce
	}
	s.owner.Hear(from, answers)
}

func isEmpty(a *step.Answer) bool { return a.Entry == nil && a.Failure == nil && len(a.Missing) == 0 }

// restateIfDue waits until every cell has been heard, or the wants might be lost again.
func (s *ShardOwner) restateIfDue() {
	if !s.cells.anyLost() || slices.ContainsFunc(s.cells.all, func(c cellStream) bool { return !c.heard }) {
		return
	}
	handles := slices.Sorted(maps.Keys(s.builds))
	lost, routes := make([]bool, len(s.cells.all)), s.owner.config.Routes
	for number := range s.cells.all {
		lost[number], s.cells.all[number].lost = s.cells.all[number].lost, false
		for _, handle := range handles {
			if b := s.builds[handle]; b.assigned && lost[number] {
				b.restateTo(number)
			}
		}
	}
	s.outbox().Restate = func(task *step.Task) bool { return lost[routes.Cell(task)] }
	s.cells.restated = s.toShard.sent + 1
}
