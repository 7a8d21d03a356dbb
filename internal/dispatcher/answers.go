package dispatcher

import (
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
)

// Each delivery wakes a build's evaluation, which costs far more than one more answer in it. So an heir that still has
// many steps here gets its entries at the next tick. That holds up no step which others need too, since the build
// from which it inherits hears at once. And its last steps, which hold it up, are never among many.

// An outbox holds one build's answers.
type outbox struct {
	answers     []*step.Answer
	due, atTick bool // it is in board.toAnswer, and in board.toAnswerAtTick
}

// answerAll gives every waiter the same answer.
func (bd *board) answerAll(t *task, answer *step.Answer) {
	heard := false
	for i := range t.listed {
		heard = heard || !t.listed[i].build.dropped
		bd.answer(t.listed[i].build, answer)
	}
	for b := range t.heirs {
		if !heard || answer.Entry == nil || b.inLine.waiting+b.running <= manySteps {
			bd.answer(b, answer)
		} else if b.answers = append(b.answers, answer); !b.atTick {
			b.atTick, bd.toAnswerAtTick = true, append(bd.toAnswerAtTick, b)
		}
	}
}

func (bd *board) answer(b *build, answer *step.Answer) {
	if !b.dropped {
		b.answers = append(b.answers, answer)
		bd.answerNow(b)
	}
}

func (bd *board) answerNow(b *build) {
	if !b.due {
		b.due, bd.toAnswer = true, append(bd.toAnswer, b)
	}
}

func (bd *board) tickAnswers() {
	for _, b := range bd.toAnswerAtTick {
		b.atTick = false
		bd.answerNow(b)
	}
	bd.toAnswerAtTick = nil
}

func (bd *board) takeDeliveries() (deliveries []message.Delivery) {
	for _, b := range bd.toAnswer {
		if !b.dropped && len(b.answers) > 0 {
			deliveries = append(deliveries, message.Delivery{Build: b.id, Answers: b.answers})
		}
		b.answers, b.due = nil, false
	}
	bd.toAnswer = bd.toAnswer[:0]
	return deliveries
}
