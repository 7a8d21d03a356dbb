package queue

import (
	"container/heap"
	"iter"
	"time"
)

// A Share is one build's steps in line, and the slots that it holds.
type Share[S Step, B any] struct {
	tally
	Build B

	queue      *Queue[S, B]
	user       *User[S, B]
	claims     claims[S]
	passedOver bool
}

// A Claim is one build's place in line for a step. A step that several builds
// need has a claim from each, and runs at the best.
type Claim[S Step] struct {
	Step      S
	Remaining time.Duration
	Serial    uint64 // the lower goes first among equals
}

// Before implements Ranked.
func (s *Share[S, B]) Before(other *Share[S, B]) bool { return s.precedes(&other.tally) }

func (s *Share[S, B]) rerank() {
	s.user.waiting.Set(s, len(s.claims) > 0 && !s.passedOver)
	s.queue.waiting.Set(s.user, len(s.user.waiting) > 0)
}

// Add puts a claim in line.
func (s *Share[S, B]) Add(c Claim[S]) {
	s.claims = append(s.claims, c)[:len(s.claims)]
	heap.Push(&s.claims, nil)
	if len(s.claims) == 1 {
		s.rerank()
	}
}

// Len returns the number of claims, of which some may be spent.
func (s *Share[S, B]) Len() int { return len(s.claims) }

// Front returns the build's next step. It drops the claims that are spent.
func (s *Share[S, B]) Front() (step S, found bool) {
	for len(s.claims) > 0 {
		if step := s.claims[0].Step; step.Queued() {
			return step, true
		}
		heap.Pop(&s.claims)
	}
	s.claims = nil
	s.rerank()
	return step, false
}

// TakeFront removes the claim on the step that Front returned.
func (s *Share[S, B]) TakeFront() Claim[S] {
	front := s.claims[0]
	heap.Pop(&s.claims)
	return front
}

// Short returns about so many claims from among those with the shortest paths. Another offset gives others.
func (s *Share[S, B]) Short(count int, offset uint64) iter.Seq[Claim[S]] {
	return func(yield func(Claim[S]) bool) {
		leaves := s.claims[len(s.claims)/2:] // the second half of a heap
		stride := max(len(leaves)/count, 1)
		for i := int(offset % uint64(stride)); i < len(leaves); i += stride {
			if leaves[i].Step.Queued() && !yield(leaves[i]) {
				return
			}
		}
	}
}

// Serve notes that the build has had a turn. Hold must follow.
func (s *Share[S, B]) Serve() {
	s.queue.turns++
	s.served, s.user.served = s.queue.turns, s.queue.turns
}

// Hold changes the number of slots that the build and its user hold.
func (s *Share[S, B]) Hold(slots int) {
	s.held += slots
	s.user.held += slots
	s.rerank()
}

// PassOver takes the build out of turn, or lets it back.
func (s *Share[S, B]) PassOver(passedOver bool) {
	s.passedOver = passedOver
	s.rerank()
}

// Place returns the build's place in line, from 1.
func (s *Share[S, B]) Place() int {
	return 1 + s.queue.waiting.ahead(s.user) + s.user.waiting.ahead(s)
}

// Close drops the build's claims. It may still give back slots.
func (s *Share[S, B]) Close() {
	s.claims = nil
	s.rerank()
	if s.user.builds--; s.user.builds == 0 {
		delete(s.queue.users, s.user.Name)
	}
}

// claims is a heap: the longest remaining path first.
type claims[S Step] []Claim[S]

func (c *claims[S]) Len() int      { return len(*c) }
func (c *claims[S]) Swap(i, j int) { (*c)[i], (*c)[j] = (*c)[j], (*c)[i] }

func (c *claims[S]) Less(i, j int) bool {
	a, b := &(*c)[i], &(*c)[j]
	if a.Remaining != b.Remaining {
		return a.Remaining > b.Remaining
	}
	return a.Serial < b.Serial
}

// Push and Pop only move the end: passing claims through `any` would allocate for each.
func (c *claims[S]) Push(any) { *c = (*c)[:len(*c)+1] }

func (c *claims[S]) Pop() any {
	clear((*c)[len(*c)-1:])
	*c = (*c)[:len(*c)-1]
	return nil
}
