package shard

// Questions, pins and stamping ahead evaluate builds again, and are charged for that as builds are. Light ones are
// never held up. Heavy ones go one at a time, and only while there is room: the others let go of all that they hold,
// wait in line, and start again.

import (
	"context"
	"errors"
	"slices"

	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/wire"
)

// MaxQuestions is how many calls of Query, StampAhead and Renew may be under way at once.
const MaxQuestions = 8

// An Asker is the Runtime of one such call.
type Asker interface {
	Runtime
	// AwaitTurn lets a tick pass, in which the call holds no memory, and so does not count towards MaxQuestions.
	AwaitTurn(ctx context.Context) error
}

// isLight is such that all light questions together take a quarter of the builds' memory at most.
func (s *Shard) isLight(bytes int64) bool { return bytes <= s.config.BuildsBytes/4/MaxQuestions }

// Query lends question the view of a build. If that runs out of memory, question must pass on its error, and is
// called again.
func (s *Shard) Query(
	ctx context.Context, runtime Asker, record *wire.Build, question func(*query.View) error,
) error {
	return s.inquire(ctx, runtime, func(w *world) error {
		s.mu.Lock()
		views := s.views
		s.mu.Unlock()
		return views.Ask(ctx, record, w, question)
	})
}

// StampAhead retains for the present period what a finished build has used, unless it lacks the memory.
func (s *Shard) StampAhead(ctx context.Context, runtime Asker, record *wire.Build) {
	request := evaluator.RequestOf(record)
	_ = s.inquire(ctx, runtime, func(w *world) error {
		s.Memo().StampAhead(ctx, &request, w.Period(), w)
		return nil
	})
}

// inquire calls try until that has had the memory that it needs.
func (s *Shard) inquire(ctx context.Context, runtime Asker, try func(*world) error) error {
	e := &Evaluation{shard: s}
	defer s.endQuestion(e)
	for {
		if err := try(&world{runtime, s.config.Ledger, e}); !errors.Is(err, errNoRoom) {
			return err
		}
		for !s.restartQuestion(e) {
			if err := runtime.AwaitTurn(ctx); err != nil {
				return err
			}
		}
	}
}

// occupyForQuestion is occupy for an evaluation without a build.
func (s *Shard) occupyForQuestion(e *Evaluation, bytes int64) error {
	m := &s.memory
	if e.asked = max(e.asked, bytes); e.asked > e.bytes && !s.isLight(e.asked) {
		if !slices.Contains(m.heavy, e) {
			m.heavy = append(m.heavy, e)
		}
		if m.heavy[0] != e || !s.makeRoom(e.asked-e.bytes, lastHandle) {
			return errNoRoom
		}
	}
	s.charge(e, e.asked)
	return nil
}

// restartQuestion takes one that holds nothing, and reports whether it now has all that it has asked for.
func (s *Shard) restartQuestion(e *Evaluation) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.charge(e, 0)
	return s.occupyForQuestion(e, 0) == nil
}

func (s *Shard) endQuestion(e *Evaluation) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.charge(e, 0)
	s.memory.heavy = slices.DeleteFunc(s.memory.heavy, func(other *Evaluation) bool { return other == e })
}

// shedView gives builds the memory of a view that is too large for its cache, once they need it.
func (s *Shard) shedView() {
	used := s.memory.used
	for _, e := range s.memory.heavy {
		used -= e.bytes
	}
	if !s.isLight(used) && used+s.views.Oversized() > s.config.BuildsBytes {
		s.views.DropOversized()
	}
}
