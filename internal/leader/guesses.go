package leader

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/leader/shard"
	"github.com/quarrylabs/quarry/internal/owner"
	"github.com/quarrylabs/quarry/internal/step"
)

// A guess is a shard's at what one of a build's generators will write. It lasts while that shard has the build.
type guess struct {
	handle shard.Handle
	*owner.Guess
}

// updateGuess takes an update that is for no build of the evaluator's.
func (l *Leader) updateGuess(e *Evaluator, update *shard.Update) {
	handle, guessed := shard.GuessedFor(update.Build)
	b := e.builds[handle]
	if !guessed || b == nil {
		return
	}
	at := slices.IndexFunc(b.guesses, func(g guess) bool { return g.handle == update.Build })
	if at < 0 {
		c, handle := e.connection, update.Build
		g := l.Owner.NewGuess(b.User(), func(answers []*step.Answer) {
			c.outbox().Deliveries = append(c.outbox().Deliveries, shard.Delivery{Build: handle, Answers: answers})
		})
		at, b.guesses = len(b.guesses), append(b.guesses, guess{handle, g})
	}
	if update.Error == "" {
		b.guesses[at].Want(update.Wants)
		return
	}
	b.guesses[at].End()
	b.guesses, e.outbox().Dropped = slices.Delete(b.guesses, at, at+1), append(e.outbox().Dropped, update.Build)
}

func (b *Build) endGuesses() {
	for _, g := range b.guesses {
		g.End()
	}
	b.guesses = nil
}
