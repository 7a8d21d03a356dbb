package message

import (
	"maps"
	"slices"
)

// Numbered is a question, or the reply to the question with that serial.
type Numbered[T any] struct {
	Serial uint64
	Body   T
}

// Questions are those that one party has put to one cell. Each gets exactly one reply: if the cell is replaced, they
// are put to the next. So every question must be safe to repeat. The zero value has none.
type Questions[Q, R any] struct {
	serial uint64
	open   map[uint64]openQuestion[Q, R]
	unsent []Numbered[Q]
}

type openQuestion[Q, R any] struct {
	question Q
	reply    func(R)
}

// Ask adds a question. Hear will call reply.
func (q *Questions[Q, R]) Ask(question Q, reply func(R)) {
	if q.open == nil {
		q.open = map[uint64]openQuestion[Q, R]{}
	}
	q.serial++
	q.open[q.serial] = openQuestion[Q, R]{question, reply}
	q.unsent = append(q.unsent, Numbered[Q]{q.serial, question})
}

// Unsent returns the questions for the next message, and counts them as sent.
func (q *Questions[Q, R]) Unsent() []Numbered[Q] {
	unsent := q.unsent
	q.unsent = nil
	return unsent
}

// Repeat is for a new stream. All open questions count as unsent.
func (q *Questions[Q, R]) Repeat() {
	q.unsent = nil
	for _, serial := range slices.Sorted(maps.Keys(q.open)) {
		q.unsent = append(q.unsent, Numbered[Q]{serial, q.open[serial].question})
	}
}

// Hear takes the replies of a message from the present stream.
func (q *Questions[Q, R]) Hear(replies []Numbered[R]) {
	for _, reply := range replies {
		if asked, open := q.open[reply.Serial]; open {
			delete(q.open, reply.Serial)
			asked.reply(reply.Body)
		}
	}
}

// Abandon is for a cell that will have no next epoch. Each open question gets an empty reply.
func (q *Questions[Q, R]) Abandon() {
	var empty []Numbered[R]
	for _, serial := range slices.Sorted(maps.Keys(q.open)) {
		empty = append(empty, Numbered[R]{Serial: serial})
	}
	q.unsent = nil
	q.Hear(empty)
}
