package owner

import (
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
)

// A Guess is the steps of a recipe that a generator is guessed to write. They run only on spare slots, and may never be
// answered. So nothing of it is stated again to a new cell.
type Guess struct {
	owner   *Owner
	number  uint64
	user    string
	deliver func([]*step.Answer)
}

type guesses struct {
	serial   uint64 // numbers them
	byNumber map[uint64]*Guess
}

// NewGuess returns a Guess that wants nothing yet. Its answers go to deliver.
func (o *Owner) NewGuess(user string, deliver func([]*step.Answer)) *Guess {
	o.guesses.serial++
	g := &Guess{owner: o, number: o.guesses.serial, user: user, deliver: deliver}
	o.guesses.byNumber[g.number] = g
	return g
}

// Want asks for steps.
func (g *Guess) Want(wants []step.Want) {
	for number, part := range g.owner.splitWants(wants) {
		if len(part) > 0 {
			g.tell(number, message.GuessUpdate{Guess: g.number, User: g.user, Wants: part})
		}
	}
}

// End stops the steps that only g was waiting for.
func (g *Guess) End() {
	delete(g.owner.guesses.byNumber, g.number)
	for number := range g.owner.cells {
		g.tell(number, message.GuessUpdate{Guess: g.number, Ended: true})
	}
}

func (g *Guess) tell(cell int, update message.GuessUpdate) {
	outbox := g.owner.cells[cell].outbox()
	outbox.Guesses = append(outbox.Guesses, update)
}
