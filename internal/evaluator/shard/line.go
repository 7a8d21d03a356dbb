package shard

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/wire"
)

// A large build waits in the line before it opens its large recipe, while it costs next to nothing. So does an evicted
// one before it starts again. What others run meanwhile, it finds as hits. See journal/the-line.md. Invariants:
//   - A build that has left the line has a place until it has walked its graph, and the cells have its wants. So full
//     processors and slow cells both stop the line, and the builds that are under way come first.
//   - Builds that get nowhere hold up nobody. They lose their places, and their memory counts as free.
//   - No user's builds take all the memory.
//   - Builds of a lower priority keep nobody out of it. Those that wait for builders keep no user out of a fair share.
const (
	// smallSteps is how many steps and outputs the recipes of a build may have that never waits.
	smallSteps = 1024
	// bytesPerStep is about the most that a first walk takes.
	bytesPerStep = 256
	// placeTicks is how long a build keeps its place while it gets nowhere, as when the cache or a cell is silent.
	placeTicks = 10
	// dormantTicks is how long a build must have had no news until others may have its memory.
	dormantTicks = 50
	// idleTicks is how long a build must have waited for builders to count as idle, though it has news. That is less
	// than a line takes to be overdue. A tick at work undoes placeTicks of them.
	idleTicks = 20
	// floodBuilds is the most that a user may have in line without flooding it.
	floodBuilds = 32
)

type line struct {
	shares  map[shareKey]*share // of all builds but guesses
	waiting map[*share]bool     // those with builds in line
	placed  []*build            // see mostPlaces
	held    int64               // by all shares
	flooded bool                // the last turn went to a user who floods
	peaks   int64               // of the builds in line that have no evaluation
	// As of the last tick: the builds in line that wait for this scheduler, and whether most memory waits for builders.
	standing int
	stuck    bool
	// queued counts the evaluations that wait for a processor. It needs no lock.
	queued atomic.Int32
}

type shareKey struct {
	user     string
	priority wire.Priority
}

// A share is one user's builds of one priority.
type share struct {
	shareKey
	builds int
	line   []*build // the oldest first
	held   int64    // the memory of those that are neither in line nor dormant
	// As of the last tick: the parts of that which wait for builders and have never been in line, and what weigh found.
	idle, small     int64
	entitled, stuck bool
}

// A turn is one build's part in the line.
type turn struct {
	share   *share // nil for a guess
	inLine  bool
	large   bool  // it has left the line, and need not join it again unless it is evicted
	walking bool  // it has not come to rest since
	steps   int   // in the recipes that it has asked to open
	quiet   int   // the ticks since it got anywhere
	rested  int   // see idleTicks
	counted int64 // in share.held
}

func (l *line) add(b *build, request *wire.BuildRequest) {
	key := shareKey{string(request.GetUser()), request.GetPriority()}
	if b.share = l.shares[key]; b.share == nil {
		b.share = &share{shareKey: key}
		l.shares[key] = b.share
	}
	b.share.builds++
}

func (l *line) remove(b *build) {
	if b.share == nil {
		return
	}
	l.leave(b)
	l.vacate(b)
	l.count(b, 0)
	if b.share.builds--; b.share.builds == 0 {
		delete(l.shares, b.share.shareKey)
	}
}

func (sh *share) find(b *build) int {
	at, _ := slices.BinarySearchFunc(sh.line, b, byAge)
	return at
}

func byAge(a, b *build) int { return cmp.Compare(a.handle, b.handle) }

func (l *line) join(b *build) {
	if sh := b.share; !b.inLine {
		b.inLine, sh.line, l.waiting[sh] = true, slices.Insert(sh.line, sh.find(b), b), true
		l.vacate(b)
		l.count(b, 0)
	}
}

func (l *line) leave(b *build) {
	if sh := b.share; b.inLine {
		at := sh.find(b)
		if b.inLine, sh.line = false, slices.Delete(sh.line, at, at+1); len(sh.line) == 0 {
			delete(l.waiting, sh)
		}
		l.peaks, b.needs = l.peaks-b.needs, 0
	}
}

func (l *line) vacate(b *build) {
	if at := slices.Index(l.placed, b); at >= 0 {
		l.placed = slices.Delete(l.placed, at, at+1)
	}
}

func (b *build) priority() wire.Priority {
	if b.share == nil {
		return wire.Batch
	}
	return b.share.priority
}

func (b *build) isDormant() bool { return b.quiet >= dormantTicks }

// holds returns the memory of a build's evaluation, or that of its wants if they take more of their own budget. They
// are scaled so that the line stops at three quarters of that, which also bounds the waiters of a rebuild's steps.
func (s *Shard) holds(b *build) int64 {
	wants := int64(b.open())*wantBytes + b.wants.bytes()
	if b.account != nil {
		wants += b.account.bytes
	}
	bytes := int64(float64(wants) / float64(s.wantsBudget()) * float64(s.lineBudget()) * 4 / 3)
	if b.evaluation != nil {
		return max(bytes, b.evaluation.bytes)
	}
	return bytes
}

// recount follows a change of what a build holds, or of whether that counts. Each tick does so for all.
func (s *Shard) recount(b *build) {
	if b.share == nil {
		return
	}
	var bytes int64
	if !b.inLine && !b.isDormant() {
		bytes = s.holds(b)
	}
	s.line.count(b, bytes)
}

func (l *line) count(b *build, bytes int64) {
	b.share.held, l.held, b.counted = b.share.held+bytes-b.counted, l.held+bytes-b.counted, bytes
}

func (s *Shard) noteProgress(b *build) {
	b.quiet = 0
	s.recount(b)
}

// mayOpen is evaluator.Build's.
func (e *Evaluation) mayOpen(steps int) bool {
	s, b := e.shard, e.build
	if steps <= int(min(smallSteps, s.config.BuildsBytes>>16)) {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if b.evaluation != e || b.large {
		return true
	}
	b.steps = max(b.steps, steps)
	s.line.join(b)
	s.advance()
	return b.large
}

// lineBudget is the memory that the line gives out. It keeps half back, into which builds may grow.
func (s *Shard) lineBudget() int64 { return (s.config.BuildsBytes + 1) / 2 }

func (s *Shard) free() int64 { return s.lineBudget() - s.line.held }

// capped lets small builds count for half of the budget at most. They would retake all memory that comes free.
func (s *Shard) capped(held, small int64) int64 { return held - max(small-s.lineBudget()/2, 0) }

func (s *Shard) hasFilledItsPart(sh *share) bool {
	return 4*s.capped(sh.held, sh.small) >= 3*s.lineBudget()
}

// mostPlaces leaves the processors enough to do while builds wait for the cache.
func (s *Shard) mostPlaces() int { return 16 + 4*s.config.Processors }

func (s *Shard) hasPlace() bool {
	l, working := &s.line, 0
	for _, b := range l.placed {
		if e := b.evaluation; e.busy {
			activity := Activity(e.activity.Load())
			working += count(activity == Evaluating || activity == AwaitingProcessor)
		}
	}
	most := s.config.Processors + 1
	if int(l.queued.Load()) >= 2*most { // those under way have enough to do, but must not stop all others
		most = 1
	}
	return working < most && len(l.placed) < s.mostPlaces()
}

// next returns the build whose turn it is, or nil. That goes by priority, and then by age, since a build that is
// evaluated beside its neighbours costs a tenth as much. But users who flood the line get only every other turn.
func (s *Shard) next(may func(*share) bool) *build {
	var best *share
	yields := func(sh *share) int { return count(s.line.flooded && sh.floods()) }
	for sh := range s.line.waiting {
		if may(sh) && !s.hasFilledItsPart(sh) && (best == nil || cmp.Or(
			cmp.Compare(best.priority, sh.priority), yields(sh)-yields(best), byAge(sh.line[0], best.line[0]),
		) < 0) {
			best = sh
		}
	}
	if best == nil {
		return nil
	}
	return best.line[0]
}

func (sh *share) floods() bool { return len(sh.line) > floodBuilds }

// advance lets builds leave the line for as long as there is room.
func (s *Shard) advance() {
	for len(s.line.waiting) > 0 && s.free() > 0 && s.hasPlace() {
		if !s.admit(s.next(func(*share) bool { return true })) {
			return
		}
	}
}

// admit lets a build leave the line, unless it is nil or there is no room. An evicted one gets all that it needed last
// time, so that such builds do not evict each other in turn.
func (s *Shard) admit(b *build) bool {
	if b == nil || b.evaluation == nil && !s.makeRoom(b.peak, lastHandle) {
		return false
	}
	l := &s.line
	l.flooded = b.share.floods()
	l.leave(b)
	reserved := max(b.peak, min(int64(b.steps)*bytesPerStep, s.lineBudget()/4))
	if b.evaluation == nil {
		s.start(b)
	}
	e := b.evaluation
	b.large, b.walking, b.quiet, b.rested, e.reserved, l.placed = true, true, 0, 0, reserved, append(l.placed, b)
	s.charge(e, max(e.bytes, reserved))
	s.wake(e)
	return true
}

// weigh finds the shares in line that are entitled to memory even if none is free. They get it from the half that is
// kept back. Lower priorities do not count against a share. If most of the rest waits for builders, it may have its
// fair part of what higher priorities leave, or of a tenth. Otherwise the line moves, and its order is worth more.
// All that is due fits at once, so entitled builds do not evict each other in turn.
func (s *Shard) weigh() {
	var held, idle, small int64 // at this priority and above
	for priority := wire.Urgent; priority >= wire.Batch; priority-- {
		var demands []int64
		left := max(s.lineBudget()-held, s.lineBudget()/10)
		for _, sh := range s.line.shares {
			if sh.priority == priority {
				held, idle, small, demands = held+sh.held, idle+sh.idle, small+sh.small, append(demands, sh.demand())
			}
		}
		level := fairLevel(demands, left)
		for sh := range s.line.waiting {
			if sh.priority == priority {
				sh.stuck = idle > held/2
				sh.entitled = s.capped(held, small) < s.lineBudget() || sh.stuck && sh.demand() <= level
			}
		}
	}
}

// demand is what a share would hold with its next build.
func (sh *share) demand() int64 {
	if len(sh.line) == 0 {
		return sh.held
	}
	return sh.held + max(sh.line[0].peak, int64(sh.line[0].steps)*bytesPerStep)
}

// fairLevel returns the most that each gets of a budget, if those who ask for less leave the rest to the others.
func fairLevel(demands []int64, budget int64) int64 {
	slices.Sort(demands)
	for i, demand := range demands {
		if level := budget / int64(len(demands)-i); demand > level {
			return level
		}
		budget -= demand
	}
	return math.MaxInt64
}

// offerProcessor says that an evaluation needs none for a while.
func (s *Shard) offerProcessor() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.advance()
}

// settle frees the place of a build that has done all that it was for.
func (s *Shard) settle(b *build) {
	if !b.walking && (!b.hasUnsent() || b.blocked) {
		s.line.vacate(b)
	}
}

// tickLine takes all builds.
func (s *Shard) tickLine(builds []*build) {
	l, idle := &s.line, int64(0)
	for _, sh := range l.shares {
		sh.idle, sh.small = 0, 0
	}
	for _, b := range builds {
		if b.quiet++; b.evaluation != nil && Activity(b.evaluation.activity.Load()) == AwaitingProcessor {
			b.quiet = 0
		}
		if s.recount(b); b.quiet == placeTicks {
			l.vacate(b)
		}
		if b.rested = min(b.rested+1, dormantTicks); b.evaluation != nil && b.evaluation.busy {
			b.rested = max(b.rested-1-placeTicks, 0)
		}
		if b.share != nil && !b.large {
			b.share.small += b.counted
		}
		if b.share != nil && (b.quiet >= placeTicks || b.rested >= idleTicks) {
			idle, b.share.idle = idle+b.counted, b.share.idle+b.counted
		}
	}
	l.stuck = idle > l.held/2
	s.advance()
	for len(l.waiting) > 0 {
		if s.weigh(); !s.hasPlace() || !s.admit(s.next(func(sh *share) bool { return sh.entitled })) {
			break
		}
	}
	l.standing = 0
	for sh := range l.waiting {
		l.standing += len(sh.line) * count(s.awaited(sh) != BehindOthers)
	}
}

// awaited says what a share's builds in line wait for. They are only behind others if the user's own builds fill its
// part, or most memory waits for builders.
func (s *Shard) awaited(sh *share) Activity {
	switch {
	case s.hasFilledItsPart(sh):
		return BehindOthers
	case s.free() > 0 || sh.entitled:
		return AwaitingProcessor
	case sh.stuck:
		return BehindOthers
	}
	return AwaitingMemory
}
