package queue

// One user's builds finish in turn: the one with the least work left goes first, so that they do not all end together
// at the time of the last. A stream of small builds would starve a large one. So once the oldest build has let two
// rounds of the pool go by, it gets every other turn, until it has the least left itself.
const roundsYielded, leastYielded = 2, 32

// SetLeft says how much work the build has left, in a unit that all builds share.
func (s *Share[S, B]) SetLeft(left int) {
	if left != s.left {
		s.left = left
		s.user.waiting.Set(s, s.rank != 0)
	}
}

// Before implements Ranked.
func (s *Share[S, B]) Before(other *Share[S, B]) bool {
	if s.left != other.left {
		return s.left < other.left
	}
	return s.opened < other.opened
}

// aged is a share as a member of the ranking by age.
type aged[S Step, B any] struct {
	share *Share[S, B]
	rank  int
}

// Rank implements Ranked.
func (a *aged[S, B]) Rank() *int { return &a.rank }

// Before implements Ranked.
func (a *aged[S, B]) Before(other *aged[S, B]) bool { return a.share.opened < other.share.opened }

// patience returns how many turns the oldest build lets go by.
func (q *Queue[S, B]) patience() int { return max(roundsYielded*q.Slots, leastYielded) }

// next returns the build whose turn it is, of a user who waits.
func (u *User[S, B]) next() *Share[S, B] {
	if oldest := u.byAge[0].share; oldest.yielded >= oldest.queue.patience() {
		return oldest
	}
	return u.waiting[0]
}

func (u *User[S, B]) noteTurn(served *Share[S, B]) {
	if len(u.waiting) == 0 {
		return
	}
	switch oldest := u.byAge[0].share; {
	case oldest != served:
		oldest.yielded++
	case oldest == u.waiting[0]:
		oldest.yielded = 0
	default:
		oldest.yielded = min(oldest.yielded, oldest.queue.patience()-1)
	}
}
