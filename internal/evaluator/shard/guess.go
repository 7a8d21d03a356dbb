package shard

import (
	"context"
	"slices"

	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/evaluator/speculate"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// A guess at a generator's recipe is evaluated as a build of its own, of which the ledger knows nothing. Invariants:
//   - It shares only the trace and the memo cache with the build that it is for, so nothing of it can fail that.
//   - It evicts no build, wants no rerun, and is never evaluated twice. At any trouble it just ends.
//   - It outlasts its generator until the build has come to rest, so that its running steps pass to the build.
type guess struct {
	speculate.Occasion
	of       *build // the real one
	answered bool   // its generator is
	rested   int    // ticks since then at which the build was at rest
}

const (
	// A guess has the handle of its build, and its own number above guessShift.
	guessShift, maxGuesses = 56, 255
	// handOverTicks lets the wants of a build at rest reach the cells before those of its guess are withdrawn.
	handOverTicks = 3
	// roomForGuesses is the part of the memory beyond which there are none.
	roomForGuesses = 0.5
)

// GuessedFor returns the handle of the build that a guess is for, and false for a build's own.
func GuessedFor(handle Handle) (Handle, bool) {
	return handle & (1<<guessShift - 1), handle>>guessShift != 0
}

func (e *Evaluation) evaluate(ctx context.Context, w *world) (result evaluator.Result, err error) {
	g, request := e.build.guess, e.request
	if g == nil {
		build := evaluator.NewBuild(request, e.memo, w)
		build.Speculate, build.RanElsewhere, build.MayOpen = e.speculate, e.noteRanElsewhere, e.mayOpen
		return build.Run(ctx)
	}
	request.Target, request.KeepGoing, request.AuditShare, request.OutputRoutes = nil, true, 0, g.Routes()
	if request.Recipe, err = speculate.Guess(ctx, &g.Occasion, e.memo, w); err != nil {
		return result, err
	}
	return evaluator.NewBuild(request, e.memo, w).Run(ctx)
}

func (e *Evaluation) speculate(generator *step.Task, asked []recipe.Reference) {
	s, b := e.shard, e.build
	s.mu.Lock()
	defer s.mu.Unlock()
	if b.evaluation != e || b.generators[generator.ID] != nil {
		return
	}
	if b.generators == nil {
		b.generators = map[step.ID]*guess{}
	}
	g := &guess{Occasion: speculate.Occasion{Generator: generator}, of: b}
	b.generators[generator.ID] = g
	earlier := s.history.Before(generator)
	if len(earlier) == 0 || len(b.guesses) == maxGuesses || s.line.standing > 0 ||
		s.session == nil || b.session != s.session {
		return
	}
	g.Asked, g.Earlier = asked, earlier
	guessed := &build{
		handle: b.handle | Handle(len(b.guesses)+1)<<guessShift, mark: b.mark, request: b.request,
		failed: map[step.ID]*step.Answer{}, guess: g,
	}
	s.builds[guessed.handle], b.guesses = guessed, append(b.guesses, guessed)
	s.open(guessed)
	s.start(guessed)
}

// noteGenerated takes an answer for a build that has generators with speculate.
func (s *Shard) noteGenerated(b *build, answer *step.Answer) {
	if g := b.generators[answer.ID]; g != nil {
		if g.answered = true; answer.Entry != nil {
			s.history.Note(speculate.Run{Task: g.Generator, Outputs: answer.Entry.Outputs})
		}
	}
}

// mayGuess ends a guess that wants a rerun, whose result would be compared.
func (s *Shard) mayGuess(b *build, wants []step.Want) bool {
	if slices.ContainsFunc(wants, func(w step.Want) bool { return w.Rerun }) {
		s.endGuess(b)
	}
	return b.ending == nil
}

func (s *Shard) tickGuess(b *build) {
	g := b.guess
	if g.answered && s.activity(g.of) == Resting && !g.of.hasUnsent() && !g.of.inLine {
		g.rested++
	}
	if g.rested >= handOverTicks || s.pressure() > roomForGuesses {
		s.endGuess(b)
	}
}

// endGuess tells the leader, which then has it dropped.
func (s *Shard) endGuess(b *build) {
	if e := b.evaluation; e != nil {
		s.detach(b)
		e.task.Stop()
	}
	if b.evicted = false; b.ending == nil {
		b.ending = &Update{Error: "the guess has ended"}
		s.noteChanged(b)
	}
}
