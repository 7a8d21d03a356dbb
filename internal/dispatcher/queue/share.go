package queue

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

// A Share is one build's steps in line, and the slots that it holds.
type Share[S Step, B any] struct {
	slotCount
	Build B

	queue      *Queue[S, B]
	user       *User[S, B]
	batches    batches[S]
	claims     int  // in all batches, spent ones too
	passedOver bool // see PassOver

	left    int // see SetLeft
	aged    aged[S, B]
	yielded int // the turns that others have had while it was its user's oldest, since it last had the least left
}

// A Claim is one build's place in line for a step. A step that several builds
// need has a claim from each, and runs at the best.
type Claim[S Step] struct {
	Step      S
	Remaining time.Duration // from the step's start to this build's end
}

func (s *Share[S, B]) rerank() {
	waits := s.claims > 0 && !s.passedOver
	if waits != (s.rank != 0) {
		s.user.waiting.Set(s, waits)
		s.user.byAge.Set(&s.aged, waits)
	}
	s.user.class.waiting.Set(s.user, len(s.user.waiting) > 0)
}

// Add puts claims in line, and keeps the slice, which it changes only if that is out of order. A build that was passed over is back in turn.
func (s *Share[S, B]) Add(claims []Claim[S]) {
	if len(claims) > 0 {
		longestFirst := func(a, b Claim[S]) int { return cmp.Compare(b.Remaining, a.Remaining) }
		if !slices.IsSortedFunc(claims, longestFirst) {
			slices.SortStableFunc(claims, longestFirst)
		}
		s.queue.turns++
		s.add(batch[S]{claims: claims, serial: s.queue.turns})
		if s.passedOver {
			s.PassOver(false)
		}
	}
}

func (s *Share[S, B]) add(b batch[S]) {
	s.batches.push(b)
	if s.claims += len(b.claims); s.claims == len(b.claims) {
		s.rerank()
	}
}

// drop removes the first claims of the first batch.
func (s *Share[S, B]) drop(claims int) {
	s.batches.dropFirst(claims)
	s.claims -= claims
	if s.claims == 0 {
		s.rerank()
	}
}

// Len returns the number of claims, of which some may be spent.
func (s *Share[S, B]) Len() int { return s.claims }

// Front returns the build's next step. It drops the claims that are spent.
func (s *Share[S, B]) Front() (step S, found bool) {
	for s.claims > 0 {
		claims, spent := s.batches[0].claims, 0
		for spent < len(claims) && !claims[spent].Step.Queued() {
			spent++
		}
		if spent == 0 {
			return claims[0].Step, true
		}
		s.drop(spent)
	}
	return step, false
}

// A SetAside is a claim that is out of line for a moment.
type SetAside[S Step, B any] struct {
	share *Share[S, B]
	batch batch[S]
}

// TakeFront removes the claim on the step that Front returned.
func (s *Share[S, B]) TakeFront() SetAside[S, B] {
	first := s.batches[0]
	front := batch[S]{claims: first.claims[:1], serial: first.serial}
	s.drop(1)
	return SetAside[S, B]{s, front}
}

// PutBack gives the claim its place again.
func (a SetAside[S, B]) PutBack() { a.share.add(a.batch) }

// Short returns about so many claims from among those with the shortest paths. Another offset gives others.
func (s *Share[S, B]) Short(count int, offset uint64) iter.Seq[Claim[S]] {
	return func(yield func(Claim[S]) bool) {
		stride := max(len(s.batches)/count, 1)
		for i := int(offset % uint64(stride)); i < len(s.batches); i += stride {
			b := &s.batches[i]
			for len(b.claims) > 1 && !b.claims[len(b.claims)-1].Step.Queued() {
				b.claims = b.claims[:len(b.claims)-1]
				s.claims--
			}
			for _, c := range b.claims[max(len(b.claims)-max(count/len(s.batches), 1), 0):] {
				if c.Step.Queued() && !yield(c) {
					return
				}
			}
		}
	}
}

// Serve notes that the build has had a turn. Hold must follow.
func (s *Share[S, B]) Serve() {
	s.queue.turns++
	s.user.served = s.queue.turns
	s.user.noteTurn(s)
	s.queue.noteTurn(s.user.class)
}

// Hold changes the number of slots that the build and its user hold.
func (s *Share[S, B]) Hold(slots int) {
	s.held += slots
	s.user.held += slots
	s.user.class.held += slots
	s.rerank()
}

// Keep is Hold for slots that no step runs on yet.
func (s *Share[S, B]) Keep(slots int) {
	s.kept += slots
	s.user.kept += slots
	s.Hold(slots)
}

// User returns whose build it is.
func (s *Share[S, B]) User() *User[S, B] { return s.user }

// Priority returns the build's.
func (s *Share[S, B]) Priority() wire.Priority { return s.user.Priority }

// PassOver takes the build out of turn, or lets it back.
func (s *Share[S, B]) PassOver(passedOver bool) {
	s.passedOver = passedOver
	s.rerank()
}

// Place returns the build's place in line, from 1.
func (s *Share[S, B]) Place() int {
	place := 1 + s.user.class.waiting.ahead(s.user) + s.user.waiting.ahead(s)
	for _, c := range s.queue.from(s.Priority() + 1) {
		place += len(c.waiting)
	}
	return place
}

// Close drops the build's claims. It may still give back slots.
func (s *Share[S, B]) Close() {
	s.batches, s.claims = nil, 0
	s.rerank()
	if s.user.builds--; s.user.builds == 0 {
		delete(s.user.class.users, s.user.Name)
	}
}
