// Package shard evaluates the builds that the leader assigns to one scheduler, against that scheduler's
// own copy of the ledger. It has no I/O, clock or goroutine: its Host lends it those.
//
// Evaluations outlast leaders. On each new stream the Shard says what it holds, and restates the
// unanswered wants and the result of each build that it may keep. Invariants:
//   - A build starts only once the copy has its acceptance and lapses. Then lag only turns hits into wants.
//     It reads what reruns have left only once the copy has those that it waited for.
//   - It speaks only to a leader of whose term the copy has applied an entry, so all that it has read is in
//     that leader's log. If the copy is replaced, or lacks what an earlier leader answered, it starts afresh.
//   - The copy may not know that a cache node has restarted. So each result comes with the receipts that
//     were relied on lately, and if the leader finds one out of date, the Shard starts afresh too.
package shard

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/evaluator/speculate"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// TickInterval is the time that one Tick stands for. Progress is reported that often, which looks smooth at a terminal.
const TickInterval = 100 * time.Millisecond

// Config describes a scheduler's means.
type Config struct {
	Ledger        *state.State // this scheduler's copy
	Processors    int          // that evaluations may use at once
	MemoBytes     int64        // for the memo cache
	BuildsBytes   int64        // for all evaluations together
	MaxBuildBytes int64        // past which one fails
	AuditShare    float64      // the part of the hits to offer for a rerun on spare slots
	// Deaths has, for each of this scheduler's last crashes, the sorted marks that AtWork had just heard of.
	Deaths [][]Mark
	AtWork func(Mark) // may be nil
	// MayHaveBucket says whether the cache may be one. It may be nil.
	MayHaveBucket func() bool
	// Silence is retain.World's. It may be nil.
	Silence func() time.Duration
}

// A Host runs evaluations. None of its methods, nor those of a Task or a Stream, may block or call the Shard.
type Host interface {
	Now() time.Time
	// Start calls the evaluation's Run on a task of its own, and then its Finish.
	Start(e *Evaluation) Task
}

// A Task runs one evaluation.
type Task interface {
	// Wake is its Runtime's.
	Wake()
	Stop()
}

// A Stream is the Shard's end of a leader's stream.
type Stream interface {
	// Notify says that Next may have a Report.
	Notify()
	HangUp()
}

// viewsDivisor is the memory for the builds that were last asked about, as a divisor of the memo's.
const viewsDivisor = 8

// A Shard is safe for concurrent use.
type Shard struct {
	config Config
	host   Host

	mu        sync.Mutex         // guards all below, and the builds
	memo      *evaluator.Memo    // what evaluations share, within Config.MemoBytes
	views     *query.Cache       // the builds that were last asked about: see viewsDivisor
	history   *speculate.History // earlier runs of generators, to guess from; as large as views at most
	loads     uint64             // of the ledger's copy, when the memo was new
	builds    map[Handle]*build  // those assigned to it, and their guesses; admission bounds them
	pending   []*build           // they wait for the copy to have their acceptance
	session   *session           // nil between streams
	memory    memory             // what the builds take of Config.BuildsBytes
	line      line               // where large builds wait for room
	evictions uint64             // so far
	load      Load               // for the next Report
	accused   Mark               // as in the last Orders
	// firstIndex is the ledger index of the first leader that this process has met.
	firstIndex *uint64

	serial uint64 // of the last Report
	// relied has the first Report that follows the last use of each receipt.
	relied     map[content.Receipt]uint64
	stamped    []content.Receipt // see Report. It is replaced, and never changed
	lastAnswer *step.Entry       // the latest entry that a leader has answered with
}

// New returns a Shard that has no build.
func New(config Config, host Host) *Shard {
	s := &Shard{config: config, host: host, load: Load{Processors: config.Processors, StepsBytes: config.BuildsBytes}}
	s.memory.tasks, s.memory.allowance = map[*step.Task]*heldTask{}, config.BuildsBytes
	s.memory.groups = map[*step.Group]*heldGroup{}
	s.line.shares, s.line.waiting = map[shareKey]*share{}, map[*share]bool{}
	s.reset()
	return s
}

// reset forgets all. The memo goes too, since a task that was stopped may still write to it.
func (s *Shard) reset() {
	for _, b := range s.sorted() {
		s.drop(b)
	}
	if s.session != nil {
		s.session.stream.HangUp()
	}
	s.memo, s.loads = evaluator.NewMemo(s.config.MemoBytes), s.config.Ledger.Position().Loads
	s.memo.Graphs.Processors = s.config.Processors
	s.history = speculate.NewHistory(s.config.MemoBytes / viewsDivisor)
	s.views = query.NewCache(s.config.MemoBytes/viewsDivisor, s.memo)
	s.builds, s.relied, s.session, s.lastAnswer = map[Handle]*build{}, map[content.Receipt]uint64{}, nil, nil
}

func (s *Shard) sorted() []*build {
	return slices.SortedFunc(maps.Values(s.builds), byAge)
}

// Memo returns what this scheduler's evaluations have in common.
func (s *Shard) Memo() *evaluator.Memo {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.memo
}

// Usage is how full a Shard is.
type Usage struct {
	Builds, InLine int
	Memory         float64 // the part that it could not free
	Evictions      uint64  // so far
}

// Usage returns the present.
func (s *Shard) Usage() Usage {
	s.mu.Lock()
	defer s.mu.Unlock()
	usage := Usage{Builds: len(s.builds), Memory: s.pressure(), Evictions: s.evictions}
	for sh := range s.line.waiting {
		usage.InLine += len(sh.line)
	}
	return usage
}

// Applied says that the ledger's copy has moved.
func (s *Shard) Applied() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.catchUp()
}

// catchUp does all that has waited for the copy.
func (s *Shard) catchUp() {
	position := s.config.Ledger.Position()
	if position.Loads != s.loads {
		s.reset()
	}
	if c := s.session; c != nil && !c.open && position.Term == c.term && position.Facts >= c.index {
		if !s.hasLastAnswer() {
			s.reset()
			return
		}
		c.open, c.due, s.lastAnswer = true, true, nil
		c.stream.Notify()
	}
	s.pending = slices.DeleteFunc(s.pending, func(b *build) bool {
		switch {
		case b.dropped:
		case position.Term != b.term: // the next leader may have lost its acceptance
			s.drop(b)
		case position.Facts >= max(b.handle, b.request.LapsedIndex):
			s.start(b)
		default:
			return false
		}
		return true
	})
}

// hasLastAnswer reports whether the copy has the entries that leaders have answered with. It may
// not, if no barrier covered them before a scheduler lost its disk.
func (s *Shard) hasLastAnswer() bool {
	if s.lastAnswer == nil {
		return true
	}
	entries, err := s.config.Ledger.Lookup([]step.ID{s.lastAnswer.ID})
	return err == nil && entries[0] != nil &&
		entries[0].Index == s.lastAnswer.Index && entries[0].Recorded.Equal(s.lastAnswer.Recorded)
}

// Tick lets time pass, and makes a Report due.
func (s *Shard) Tick(deadCaches int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.catchUp()
	s.shedView()
	s.load.DeadCaches, s.load.Stalled, s.load.Queued = deadCaches, 0, 0
	builds := s.sorted()
	s.tickLine(builds)
	for _, b := range builds {
		if b.guess != nil {
			s.tickGuess(b)
		}
		s.load.Stalled += count(s.sample(b))
		s.load.Queued += count(s.activity(b) == AwaitingProcessor)
		if b.evicted && b.answered && (b.open() == 0 || s.memory.used < s.config.BuildsBytes/2) {
			s.revive(b)
		}
		if e := b.evaluation; e != nil && !e.resting {
			s.noteAtWork(b)
		}
		if s.status(b) != b.reported || b.blocked && s.maySend(b) {
			s.noteChanged(b)
		}
	}
	s.advance()
	if c := s.session; c != nil && c.open {
		c.due = true
		c.stream.Notify()
	}
}

func (s *Shard) noteAtWork(b *build) { NoteAtWork(s.config.AtWork, b.mark, s.accused) }

func count(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// Receive takes orders from a stream.
func (s *Shard) Receive(from Stream, orders *Orders) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.session == nil || s.session.stream != from {
		return
	}
	if s.session.orders++; orders.Reset {
		s.reset()
		return
	}
	if orders.Verified != 0 {
		maps.DeleteFunc(s.relied, func(_ content.Receipt, serial uint64) bool { return serial <= orders.Verified })
	}
	s.memory.allowance, s.accused = cmp.Or(orders.Allowance, s.memory.allowance), orders.Accused
	if orders.Taken > 0 {
		s.session.untaken -= orders.Taken
		from.Notify()
	}
	for _, handle := range orders.Dropped {
		if b := s.builds[handle]; b != nil {
			s.drop(b)
		}
	}
	for _, record := range orders.Assigned {
		s.assign(record)
	}
	for _, delivery := range orders.Deliveries {
		if b := s.builds[delivery.Build]; b != nil {
			if e := b.evaluation; e != nil && e.reran {
				e.rerunsBy.Store(orders.Applied)
			}
			s.answer(b, delivery.Answers)
		}
	}
	for _, preview := range orders.Previews {
		s.preview(preview)
	}
	if orders.Restate != nil {
		chosen := newChoice(orders.Restate)
		for _, b := range s.sorted() {
			if b.session == s.session && b.guess == nil && b.ending == nil {
				s.restate(b, chosen)
			}
		}
	}
	s.advance()
	s.catchUp()
}

// isForeign reports whether a build may have begun under another signing key, and so in other folders of a bucket.
// A new key takes a restart of every node, so each leader that this process meets came after all such builds.
func (s *Shard) isForeign(record *wire.Build) bool {
	return record.GetAcceptedIndex() <= *s.firstIndex && s.mayHaveBucket()
}

func (s *Shard) mayHaveBucket() bool {
	return s.config.MayHaveBucket != nil && s.config.MayHaveBucket()
}

func (s *Shard) assign(record *wire.Build) {
	request := evaluator.RequestOf(record)
	request.AuditShare, request.Restored = s.config.AuditShare, request.Restored || s.isForeign(record)
	request.HeedsLapseMark, request.MayHaveBucket = s.config.Ledger.LapsesAnyEntry(), s.mayHaveBucket()
	b := s.builds[request.AcceptedIndex]
	if b != nil && b.request.LapsedIndex != request.LapsedIndex { // the order to drop it was lost with a leader
		s.drop(b)
		b = nil
	}
	if b == nil {
		b = &build{handle: request.AcceptedIndex, mark: MarkOf(record), term: s.session.term, request: request, failed: map[step.ID]*step.Answer{}}
		s.builds[b.handle], s.pending = b, append(s.pending, b)
		s.line.add(b, record.GetRequest())
	}
	if !maps.Equal(request.Images, b.request.Images) {
		if b.request = request; b.evaluation != nil {
			b.evaluation.news.Images = request.Images
			s.wake(b.evaluation)
		} else if b.evicted {
			s.revive(b)
		}
	}
	if b.session != s.session {
		s.open(b)
	}
}

// current reports whether receipts count as far as the copy knows, and has the leader check that.
func (s *Shard) current(receipts []content.Receipt) bool {
	if !Current(s.config.Ledger, receipts) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, receipt := range receipts {
		s.relied[content.Receipt{Node: receipt.Node, Incarnation: receipt.Incarnation}] = s.serial + 1
	}
	s.stamped, _ = content.MergeReceipts(slices.Concat(s.stamped, receipts))
	return true
}

// Stamped returns what a Report would have.
func (s *Shard) Stamped() []content.Receipt {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stamped
}

// Current reports whether no cache node has restarted since it gave its receipt, as far as a ledger knows.
//
// On a leader it needs no barrier. It errs only if a node has begun a repair that the ledger does not know
// of, and so only once a later leader has passed a barrier, after which nothing that this one proposes is kept.
// A step that is leased on the word of a bad receipt may find a merged directory missing, and is handed back.
func Current(ledger *state.State, receipts []content.Receipt) bool {
	return !slices.ContainsFunc(receipts, func(r content.Receipt) bool { return ledger.Incarnation(r.Node) != r.Incarnation })
}
