package shard

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Runtime is all that blocks an evaluation's task.
type Runtime interface {
	content.Store
	// Wake ends the present or the next Wait.
	Wake()
	Wait(ctx context.Context) error
	// Compute runs work when a processor is free.
	Compute(ctx context.Context, work func()) error
	Sleep(ctx context.Context, duration time.Duration) error
}

// An Evaluation is one try at a build.
type Evaluation struct {
	shard    *Shard
	build    *build // nil for a query
	request  evaluator.Request
	memo     *evaluator.Memo
	activity atomic.Uint32 // an Activity
	// Another evaluation has woken it, for Pause.
	unpaused atomic.Bool
	// The ledger had all reruns that it has heard of by this index.
	rerunsBy atomic.Uint64
	// Likewise for the entries of unreproducible workspace steps. To miss one of those can change a result.
	observedBy atomic.Uint64

	// The Shard's lock guards these.
	task     Task
	news     evaluator.News // that it has yet to take
	resting  bool           // it waits for news
	busy     bool           // it counts in Load.Busy
	woken    time.Time      // since when it counts as evaluating
	bytes    int64          // that it is charged
	asked    int64          // the bytes that it last said it holds
	reserved int64          // the least that it is charged, until it rests
	reran    bool           // it has wanted reruns, whose outcomes cannot be derived again
}

// unreadablePause is the time between two evaluations of a build, if the first could not read the ledger's copy.
// It is as long as stallTicks, so that the leader can hear of the stall and move the build.
const unreadablePause = time.Second

// Run evaluates the build.
func (e *Evaluation) Run(ctx context.Context, runtime Runtime) (evaluator.Result, error) {
	ledger := e.shard.config.Ledger
	result, err := e.evaluate(ctx, &world{runtime, ledger, e})
	if err != nil {
		err = ledger.Reliably(func() error { return err })
	}
	if errors.Is(err, state.ErrUnreliable) {
		e.doing(AwaitingLedger) // a stall, so the leader moves the build if this lasts
		err = cmp.Or(runtime.Sleep(ctx, unreadablePause), err)
	}
	return result, err
}

// Finish takes what Run returned.
func (e *Evaluation) Finish(result evaluator.Result, err error) {
	ending := &Update{Result: result.Wire(), GaveUp: result.GaveUp, Audits: e.shard.affordable(result.Audits)}
	ending.Ran, ending.ListsRan = result.Ran, result.Failure == nil && !e.request.Check
	if err != nil {
		ending = &Update{Error: err.Error()}
	} else if len(result.Lapsed) > 0 {
		ending = &Update{Lapsed: result.Lapsed}
	}
	s, b := e.shard, e.build
	s.mu.Lock()
	defer s.mu.Unlock()
	if b.evaluation != e {
		return
	}
	s.noteEvaluating(e)
	if s.detach(b); b.guess != nil {
		s.endGuess(b)
	} else if errors.Is(err, errNoRoom) || errors.Is(err, state.ErrUnreliable) {
		s.evictions += uint64(count(errors.Is(err, errNoRoom)))
		s.revive(b)
	} else {
		s.line.leave(b)
		b.ending, b.latest.Progress, b.latest.Rested = ending, result.Progress, ending.Result != nil
		s.noteChanged(b)
	}
	s.advance()
}

func (s *Shard) noteEvaluating(e *Evaluation) { e.build.latest.Evaluating += s.host.Now().Sub(e.woken) }

func (s *Shard) setBusy(e *Evaluation, busy bool) {
	s.load.Busy, e.busy = s.load.Busy+count(busy)-count(e.busy), busy
}

func (s *Shard) wake(e *Evaluation) {
	if e.resting {
		s.noteAtWork(e.build)
		e.resting, e.woken = false, s.host.Now()
		e.doing(Evaluating)
		s.setBusy(e, true)
		e.task.Wake()
	}
}

// takeNews returns the evaluation's news. If there is none, it rests.
func (s *Shard) takeNews(e *Evaluation, progress evaluator.Progress, stated bool) (news evaluator.News, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := e.build
	if b.evaluation != e {
		return news, false
	}
	b.latest.Progress = progress
	if stated && !b.latest.Rested {
		b.latest.Rested = true
		s.noteChanged(b)
	}
	if stated {
		s.noteWalked(e)
	}
	news, e.news = e.news, news
	if len(news.Answers)+len(news.Members)+len(news.Previews) > 0 || news.Images != nil || !stated && !s.isFull(b) {
		s.wake(e)
		return news, true
	}
	if !e.resting {
		s.noteEvaluating(e)
		e.resting = true
		e.doing(Resting)
		s.setBusy(e, false)
		s.noteWalked(e)
	}
	s.advance()
	return news, false
}

// noteWalked says that an evaluation has gone as far as it can for now.
func (s *Shard) noteWalked(e *Evaluation) {
	if b := e.build; b.walking {
		b.walking, e.reserved = false, 0
		s.charge(e, e.asked)
		s.settle(b)
	}
}

func (e *Evaluation) doing(activity Activity) { e.activity.Store(uint32(activity)) }

// A world is the evaluator.World of one evaluation.
type world struct {
	Runtime
	*state.State
	e *Evaluation
}

func (w *world) Current(receipts []content.Receipt) bool { return w.e.shard.current(receipts) }

func (w *world) Silence() time.Duration {
	if silence := w.e.shard.config.Silence; silence != nil {
		return silence()
	}
	return 0
}

func (w *world) Lookup(ids []step.ID) ([]*step.Entry, error) { return w.LookupWanted(ids) }

func (w *world) Facts() uint64 { return w.Position().Facts }

// copyPoll is the time between two looks at a copy of the ledger that lags. A commit takes about as long.
const copyPoll = 5 * time.Millisecond

// awaitCopy returns once the ledger's copy has the fact with an index.
func (w *world) awaitCopy(ctx context.Context, index *atomic.Uint64) error {
	defer w.e.doing(Evaluating)
	for w.Position().Facts < index.Load() {
		w.e.doing(AwaitingLedger) // a stall, so the leader moves the build if this lasts
		if err := w.Runtime.Sleep(ctx, copyPoll); err != nil {
			return err
		}
	}
	return nil
}

func (w *world) StandIns(ctx context.Context, entries []*step.Entry, sight step.Sight) ([]step.StandIn, error) {
	if err := w.awaitCopy(ctx, &w.e.rerunsBy); err != nil {
		return nil, err
	}
	return w.State.StandIns(entries, sight)
}

func (w *world) Want(wants []step.Want) {
	s := w.e.shard
	s.mu.Lock()
	defer s.mu.Unlock()
	if w.e.build.evaluation == w.e {
		s.want(w.e, wants)
	}
}

func (w *world) WantGroups(groups []step.GroupWant) {
	s := w.e.shard
	s.mu.Lock()
	defer s.mu.Unlock()
	if w.e.build.evaluation == w.e {
		s.wantGroups(w.e, groups)
	}
}

func (w *world) Full() bool {
	s := w.e.shard
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.isFull(w.e.build)
}

func (w *world) Expect(upcoming []step.Upcoming) {
	s, b := w.e.shard, w.e.build
	s.mu.Lock()
	defer s.mu.Unlock()
	if b.evaluation == w.e && b.session == s.session {
		for _, hint := range upcoming {
			if b.hintsBytes += (&step.Task{Name: hint.Name, Command: hint.Command, Inputs: hint.Inputs}).Weight(); b.hintsBytes <= s.extrasBytes() {
				b.upcoming = append(b.upcoming, hint)
			}
		}
		s.noteChanged(b)
	}
}

// noteRanElsewhere causes no Update: those steps go with the next, which tells of the build's progress.
func (e *Evaluation) noteRanElsewhere(ran []step.Ran) {
	s, b := e.shard, e.build
	s.mu.Lock()
	defer s.mu.Unlock()
	if b.evaluation == e && s.session != nil && b.session == s.session {
		b.ranElsewhere = append(b.ranElsewhere, ran...)
	}
}

// maxMovesBytes bounds the moves in one Update, and so in one fact.
const maxMovesBytes = 4 << 20

func (w *world) Move(moves []*wire.RecordMove) {
	s, b := w.e.shard, w.e.build
	s.mu.Lock()
	defer s.mu.Unlock()
	if b.evaluation == w.e && b.session == s.session {
		for _, move := range moves {
			if bytes := b.movesBytes + proto.Size(move); bytes <= maxMovesBytes {
				b.moves, b.movesBytes = append(b.moves, move), bytes
			}
		}
		s.noteChanged(b)
	}
}

// Wake takes no lock, since a task that is being stopped may call it.
func (w *world) Wake() {
	w.e.unpaused.Store(true)
	w.Runtime.Wake()
}

func (w *world) Pause(ctx context.Context) (err error) {
	w.e.doing(ReadingCache)
	defer w.e.doing(Evaluating)
	for err == nil && !w.e.unpaused.Swap(false) {
		err = w.Wait(ctx)
	}
	return err
}

// A build with so many steps out loses nothing by hearing of them in batches, and hundreds of
// such builds would otherwise all wake for every commit. The more they want, the less often each wakes.
const (
	manyWants    = 512
	minPause     = 10 * time.Millisecond // little beside the time that so many steps take
	pausePerWant = 50 * time.Nanosecond  // of all builds: eight million, as in a cold storm, make it 0.4 s
)

func (s *Shard) batchPause(e *Evaluation) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	pause := max(minPause, time.Duration(s.memory.count)*pausePerWant)
	e.woken = e.woken.Add(pause) // it does not count as evaluating
	return pause
}

func (w *world) Idle(ctx context.Context, duration time.Duration) error {
	setBusy := func(busy bool) {
		s := w.e.shard
		s.mu.Lock()
		defer s.mu.Unlock()
		if w.e.build.evaluation == w.e {
			s.setBusy(w.e, busy)
			s.advance()
		}
	}
	setBusy(false)
	defer setBusy(true)
	return w.Runtime.Sleep(ctx, duration)
}

func (w *world) Await(ctx context.Context, progress evaluator.Progress, stated bool) (evaluator.News, error) {
	if progress.Wanted > manyWants {
		if err := w.Idle(ctx, w.e.shard.batchPause(w.e)); err != nil {
			return evaluator.News{}, err
		}
	}
	for {
		if news, ok := w.e.shard.takeNews(w.e, progress, stated); ok {
			return news, w.awaitCopy(ctx, &w.e.observedBy) // a step that follows may be a hit by one of those entries
		}
		if err := w.Wait(ctx); err != nil {
			return evaluator.News{}, err
		}
	}
}

// Room implements load.World.
func (w *world) Room() int64 { return w.e.shard.config.MaxBuildBytes }

func (w *world) Occupy(_ context.Context, bytes int64) error {
	e, s := w.e, w.e.shard
	s.mu.Lock()
	defer s.mu.Unlock()
	if e.build == nil {
		return s.occupyForQuestion(e, bytes)
	} else if e.build.evaluation != e {
		return nil
	}
	return s.occupy(e, bytes)
}

func (w *world) Compute(ctx context.Context, work func()) error {
	w.e.doing(AwaitingProcessor)
	queued := &w.e.shard.line.queued
	queued.Add(1)
	dequeue := sync.OnceFunc(func() { queued.Add(-1) })
	defer dequeue()
	return w.Runtime.Compute(ctx, func() {
		dequeue()
		w.e.doing(Evaluating)
		work()
	})
}

func (w *world) Sleep(ctx context.Context, duration time.Duration) error {
	w.e.doing(PausedForCache)
	defer w.e.doing(Evaluating)
	return w.Runtime.Sleep(ctx, duration)
}

func (w *world) Fetch(ctx context.Context, refs []content.Ref, receive func(content.Ref, []byte) error) error {
	w.e.doing(ReadingCache)
	defer w.e.doing(Evaluating)
	w.e.shard.offerProcessor()
	return w.Runtime.Fetch(ctx, refs, receive)
}

func (w *world) Upload(ctx context.Context, bundle *content.Bundle, roots []content.Ref) (*content.Upload, error) {
	w.e.doing(WritingCache)
	defer w.e.doing(Evaluating)
	return w.Runtime.Upload(ctx, bundle, roots)
}

func (w *world) Sizes(ctx context.Context, digests []content.Digest) ([]int64, error) {
	if w.e.doing(CheckingCache); content.AwaitsProof(ctx) { // no stall: another scheduler would repeat the reruns, and wait as long
		w.e.doing(PausedForCache)
	}
	defer w.e.doing(Evaluating)
	return w.Runtime.Sizes(ctx, digests)
}
