package shard

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Report is small, so that it holds up the leader's loop for a few milliseconds at most.
const (
	WantsPerReport = 2048
	wantsPerTurn   = 256
	membersPerTurn = 4 * wantsPerTurn // of groups
	bytesPerWant   = 8 << 10          // a larger one counts as several
	// The backlog waits here while so many wants are on their way. In the stream it would hold up
	// small builds, and the signs of life by which the leader lets this scheduler keep its builds.
	maxUntaken = 4 * WantsPerReport
)

// A session is the time of one stream.
type session struct {
	stream      Stream
	term, index uint64 // the leader's term, and how far its ledger had come when it connected
	orders      uint64 // received
	open        bool   // the copy has caught up with the leader
	greeted     bool   // the first Report has gone
	due         bool   // a Report is, even without news
	// Builds take turns. Those with fresh news go first, so that a small build never waits for a storm of wants.
	fresh, backlog []*build
	untaken        int           // wants that were sent and are not yet Taken; see maxUntaken
	sent           int64         // the bytes that the leader holds of its wants; see memory.allowance
	released       []*step.Task  // for the next Report
	releasedGroups []*step.Group // likewise
}

// An outbox is what one session has yet to hear of a build.
type outbox struct {
	session      *session           // on which the build was assigned
	account      *account           // what its wants take of the leader's memory
	queued       bool               // it is in the session's fresh or backlog
	blocked      bool               // its next want waits for room on the leader
	unsent       []unsentWant       // in the order in which they were made; isFull bounds them
	unsentGroups []*groupWant       // likewise; they go after those
	upcoming     []step.Upcoming    // hints; see extrasDivisor
	ranElsewhere []step.Ran         // since the last Update
	moves        []*wire.RecordMove // for the ledger
	movesBytes   int                // of those; maxMovesBytes at most
	reported     Status             // in the last Update
	ended        bool               // an Update has told of its end
}

func (o *outbox) hasUnsent() bool { return len(o.unsent)+len(o.unsentGroups) > 0 }

// Connect takes a stream from the leader of a term, whose ledger has reached index. It replaces any
// other, unless that is from a later term.
func (s *Shard) Connect(stream Stream, term, index uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.catchUp(); s.session != nil && s.session.term > term {
		stream.HangUp()
		return
	}
	if s.session != nil {
		s.session.stream.HangUp()
	}
	s.session, s.firstIndex = &session{stream: stream, term: term, index: index}, cmp.Or(s.firstIndex, &index)
	s.catchUp()
}

// Disconnect says that a stream has ended. Evaluations go on.
func (s *Shard) Disconnect(stream Stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.session != nil && s.session.stream == stream {
		s.session = nil
	}
}

func (s *Shard) noteChanged(b *build) {
	if c := s.session; c != nil && b.session == c && !b.queued {
		b.queued, c.fresh = true, append(c.fresh, b)
		c.stream.Notify()
	}
}

// Next returns the next Report for a stream, or nil if there is none for now.
func (s *Shard) Next(to Stream) *Report {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.catchUp()
	c := s.session
	if c == nil || c.stream != to || !c.open || !c.due && len(c.fresh) == 0 && !c.mayServeBacklog() {
		return nil
	}
	s.serial++
	report := &Report{Serial: s.serial, Released: c.released, ReleasedGroups: c.releasedGroups, Load: s.load}
	report.Load.Applied, report.Load.Orders, report.Load.Memory = s.config.Ledger.Position().Facts, c.orders, s.pressure()
	report.Load.Busy += s.line.standing
	if !c.greeted {
		c.greeted, report.Holding, report.Deaths = true, slices.Sorted(maps.Keys(s.builds)), s.config.Deaths
	}
	// A quarter is kept for the backlog, which fresh news could otherwise starve.
	room := s.serve(&c.fresh, report, WantsPerReport*3/4)
	if c.mayServeBacklog() {
		s.serve(&c.backlog, report, room+WantsPerReport/4)
	}
	if c.due || slices.ContainsFunc(report.Updates, func(u Update) bool { return u.Result != nil }) {
		report.Stamped = s.stamped
		report.Receipts = slices.SortedFunc(maps.Keys(s.relied), func(a, b content.Receipt) int {
			return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Incarnation, b.Incarnation))
		})
	}
	c.due, c.released, c.releasedGroups = false, nil, nil
	s.advance()
	return report
}

func (c *session) mayServeBacklog() bool { return len(c.backlog) > 0 && c.untaken < maxUntaken }

// serve gives the builds of a queue their turns, and returns how much room is left.
func (s *Shard) serve(queue *[]*build, report *Report, room int) int {
	c := s.session
	for len(*queue) > 0 && room > 0 {
		b := (*queue)[0]
		if (*queue)[0], *queue = nil, (*queue)[1:]; b.dropped {
			continue
		}
		update, bytes := s.nextUpdate(b)
		wants := update.CountWants()
		c.untaken, report.Updates = c.untaken+wants, append(report.Updates, update)
		room -= 1 + max(wants, int(bytes/bytesPerWant)) + len(update.Audits) + len(update.Upcoming)
		if wants > 0 {
			s.noteProgress(b)
		}
		s.settle(b)
		if b.queued = b.hasUnsent() && !b.blocked; b.queued {
			c.backlog = append(c.backlog, b)
		}
	}
	return room
}

func (s *Shard) nextUpdate(b *build) (update Update, bytes int64) {
	if b.ending != nil {
		if b.unsent, b.unsentGroups = nil, nil; !b.ended {
			update, b.ended = *b.ending, true
		}
	}
	if update.Wants, bytes = s.takeWants(b); len(b.unsent) == 0 {
		groups, more := s.takeGroups(b, membersPerTurn)
		update.Groups, bytes = groups, bytes+more
	}
	update.Upcoming, b.upcoming, b.reported = b.upcoming, nil, s.status(b)
	update.Moves, bytes, b.moves, b.movesBytes = b.moves, bytes+int64(b.movesBytes), nil, 0
	update.RanElsewhere, b.ranElsewhere = b.ranElsewhere, nil
	update.Build, update.Status = b.handle, b.reported
	return update, bytes
}
