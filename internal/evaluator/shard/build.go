package shard

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/step"
)

// stallTicks is how many ticks in a row must find a build waiting for resources before it counts as stalled.
// That is a second, which no ordinary call of the cache takes.
const stallTicks = 10

// knowsBehindOthers is the first protocol that has that Activity.
const knowsBehindOthers = 11

// A build is what outlasts both its evaluations and the streams.
type build struct {
	handle  Handle // its name in Orders and Reports
	mark    Mark   // its name in the evidence of crashes
	term    uint64 // of the leader that first assigned it
	request evaluator.Request
	dropped bool // the Shard has let go of it, though a queue may still hold it

	evaluation *Evaluation // nil before the start, after the end, and while it is evicted
	ending     *Update     // its result or error
	latest     Status      // as its evaluation last told; see status
	waited     int         // the ticks in a row that have found it waiting for resources

	evaluations uint32                    // that it has had
	wants       wantSet                   // not yet answered
	groups      map[*heldGroup]*groupWant // likewise
	members     int                       // that those wait for
	wantsBytes  int64                     // that their tasks weigh
	hintsBytes  int64                     // of all that it has announced
	// failed has the answers that were failures, or a new evaluation would run those steps again. Any other
	// answer can be had again for nothing, and an evaluation that wants a rerun is not evicted.
	failed map[step.ID]*step.Answer

	guess      *guess             // nil for a real build
	generators map[step.ID]*guess // those with speculate that it has wanted
	guesses    []*build           // that are evaluated for it; maxGuesses at most

	turn
	eviction
	outbox
}

// open counts the wants that have no answer.
func (b *build) open() int { return b.wants.count + b.members }

func (s *Shard) activity(b *build) Activity {
	switch {
	case b.inLine:
		return s.awaited(b.share)
	case b.evaluation != nil:
		return Activity(b.evaluation.activity.Load())
	case b.ending != nil:
		return Finished
	case b.evicted && !b.answered:
		return Resting
	case b.evicted:
		return BehindOthers
	}
	return AwaitingLedger
}

// sample takes a look for one tick, and reports whether the build is stalled.
// A wait for a processor is no stall, and it makes the cache seem slow.
func (s *Shard) sample(b *build) bool {
	activity := s.activity(b)
	crowded := activity >= AwaitingProcessor && s.line.queued.Load() > 0
	if b.waited++; activity < AwaitingLedger || b.evicted || b.inLine || crowded {
		b.waited = 0
	}
	return b.waited >= stallTicks
}

func (s *Shard) status(b *build) Status {
	status := b.latest
	status.Activity, status.Stalled = s.activity(b), b.waited >= stallTicks
	if b.hasUnsent() || b.inLine {
		status.Rested = false
	}
	isUnknown := status.Activity == BehindOthers && s.config.Ledger.Protocol() < knowsBehindOthers
	if isUnknown || b.blocked && b.account.bytes == 0 {
		status.Activity = AwaitingMemory
	}
	return status
}

func (s *Shard) start(b *build) {
	s.noteAtWork(b)
	e := &Evaluation{shard: s, build: b, request: b.request, memo: s.memo, woken: s.host.Now()}
	b.evaluation = e
	b.evaluations++
	s.setBusy(e, true)
	e.task = s.host.Start(e)
}

// detach parts a build from its evaluation, and frees all that was charged to that.
func (s *Shard) detach(b *build) {
	e := b.evaluation
	s.charge(e, 0)
	s.line.vacate(b)
	s.setBusy(e, false)
	b.evaluation, e.news = nil, evaluator.News{}
}

func (s *Shard) drop(b *build) {
	for _, guessed := range b.guesses {
		s.drop(guessed)
	}
	if e := b.evaluation; e != nil {
		s.detach(b)
		e.task.Stop()
	}
	for w := range b.wants.all() {
		s.release(b, w.held)
	}
	for _, w := range b.sortedGroups() {
		s.endMembers(b, w, w.open)
	}
	s.memory.wants -= b.wants.bytes()
	s.line.remove(b)
	b.dropped, b.wants, b.outbox = true, wantSet{}, outbox{}
	delete(s.builds, b.handle)
}

// want passes on what is not under way already.
func (s *Shard) want(e *Evaluation, wants []step.Want) {
	b := e.build
	if b.guess != nil && !s.mayGuess(b, wants) {
		return
	}
	defer s.chargePages(b, b.wants.bytes())
	b.unsent = slices.Grow(b.unsent, len(wants))
	for _, w := range wants {
		e.reran = e.reran || w.Rerun
		shared, _ := s.memory.steps.Get(w.ID)
		if answer, ok := b.failed[w.ID]; ok {
			e.news.Answers = append(e.news.Answers, answer)
		} else if known := b.wants.get(shared.number()); known.held != nil {
			b.wants.put(want{known.held, known.remaining, b.evaluations})
		} else if held, failure := s.hold(b, w.Task, shared); failure != nil {
			e.news.Answers = append(e.news.Answers, &step.Answer{ID: w.ID, Failure: failure})
		} else {
			b.wants.put(want{held, float32(w.Remaining), b.evaluations})
			if !b.awaitsInGroup(shared) {
				b.unsent = append(b.unsent, unsentWant{held, w.Remaining, w.AbsentAt})
			}
		}
	}
	s.noteChanged(b)
}

func (s *Shard) answer(b *build, answers []*step.Answer) {
	defer s.chargePages(b, b.wants.bytes())
	e, anyFailed := b.evaluation, false
	for _, answer := range answers {
		if entry := answer.Entry; entry != nil && (s.lastAnswer == nil || entry.Index > s.lastAnswer.Index) {
			s.lastAnswer = entry
		}
		if b.generators != nil {
			s.noteGenerated(b, answer)
		}
		shared, _ := s.memory.steps.Get(answer.ID)
		w := b.wants.take(shared.number())
		wanted := w.held != nil
		if shared != nil && b.members > 0 {
			s.answerMembers(b, shared, answer)
		}
		if wanted {
			s.release(b, w.held)
		}
		if wanted && e != nil && w.by == b.evaluations {
			e.news.Answers = append(e.news.Answers, answer)
			if entry := answer.Entry; entry != nil && entry.Observed != (content.Ref{}) && entry.Unreproducible {
				e.observedBy.Store(max(e.observedBy.Load(), entry.Index))
			}
		}
		if answer.Failure != nil {
			b.failed[answer.ID], anyFailed = answer, true
		}
	}
	if b.blocked && s.maySend(b) {
		s.noteChanged(b)
	}
	if e == nil || e.resting { // one that is stuck at the cache gains nothing by answers
		s.noteProgress(b)
	}
	if e != nil { // also without news: it may wait for room
		s.wake(e)
	} else if b.answered = b.evicted; b.evicted && (b.open() == 0 || anyFailed) {
		s.revive(b)
	}
}
