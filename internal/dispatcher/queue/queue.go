// Package queue says whose turn it is: by priority, then by fair shares between users, then the user's build with the
// least work left, and then the longest remaining path first. It is only an index: a claim on a step that no longer
// waits is skipped.
package queue

import (
	"iter"

	"github.com/quarrylabs/quarry/internal/wire"
)

// A Step is what waits in line.
type Step interface {
	comparable
	Queued() bool
}

// A Queue is the line for one pool of slots. B is what the caller keeps for each build.
type Queue[S Step, B any] struct {
	Slots int // the caller keeps it current

	classes [wire.Urgent - wire.Batch + 1]class[S, B]
	turns   uint64 // numbers turns, shares and batches of claims
}

// A slotCount counts the slots that a user or a build holds.
type slotCount struct {
	held   int
	kept   int    // of those
	opened uint64 // its number; the older wins a tie
	rank   int
}

// Rank implements Ranked.
func (t *slotCount) Rank() *int { return &t.rank }

// Held returns the number of slots that count for fair shares. Some may only be kept for a step that waits.
func (t *slotCount) Held() int { return t.held }

// Busy returns how many of those have a step on them.
func (t *slotCount) Busy() int { return t.held - t.kept }

// A User has at least one open Share of its priority.
type User[S Step, B any] struct {
	slotCount
	Name     string
	Priority wire.Priority
	class    *class[S, B]
	builds   int                   // its open shares
	served   uint64                // its latest turn
	waiting  Ranking[*Share[S, B]] // those of them that have a step in line
	byAge    Ranking[*aged[S, B]]  // the same builds
}

// Before implements Ranked. The next slot goes to the user who holds the fewest, then to the one served longest ago,
// and then to the one that came first.
func (u *User[S, B]) Before(other *User[S, B]) bool {
	if u.held != other.held {
		return u.held < other.held
	}
	if u.served != other.served {
		return u.served < other.served
	}
	return u.opened < other.opened
}

// Served returns a number that changes whenever the user has a turn.
func (u *User[S, B]) Served() uint64 { return u.served }

// Builds returns the user's builds that have steps in line, in no order. The caller must not change the list.
func (u *User[S, B]) Builds() []*Share[S, B] { return u.waiting }

// Open returns a share for one more build of a user.
func (q *Queue[S, B]) Open(user string, priority wire.Priority, build B) *Share[S, B] {
	q.turns++
	c := q.class(priority)
	u := c.users[user]
	if u == nil {
		if c.users == nil {
			c.users = map[string]*User[S, B]{}
		}
		u = &User[S, B]{slotCount: slotCount{opened: q.turns}, Name: user, Priority: priority, class: c}
		c.users[user] = u
	}
	u.builds++
	s := &Share[S, B]{slotCount: slotCount{opened: q.turns}, Build: build, queue: q, user: u}
	s.aged.share = s
	return s
}

// Next returns the share whose turn it is and its first step, or nil.
func (q *Queue[S, B]) Next() (*Share[S, B], S) {
	for c := q.nextClass(); c != nil; c = q.nextClass() {
		share := c.waiting[0].next()
		if step, found := share.Front(); found {
			return share, step
		}
	}
	var none S
	return nil, none
}

// Empty reports whether no share is open.
func (q *Queue[S, B]) Empty() bool {
	for range q.Users() {
		return false
	}
	return true
}

// Users returns those with an open share, in no order, once for each of their priorities.
func (q *Queue[S, B]) Users() iter.Seq[*User[S, B]] {
	return func(yield func(*User[S, B]) bool) {
		for i := range q.classes {
			for _, u := range q.classes[i].users {
				if !yield(u) {
					return
				}
			}
		}
	}
}

// Unserved returns how many users have steps in line and hold no slot, at a priority or above.
// A newcomer waits for all of them.
func (q *Queue[S, B]) Unserved(priority wire.Priority) (users int) {
	for _, c := range q.from(priority) {
		for _, u := range c.waiting {
			if s := u.waiting[0]; u.held == 0 && (s.claims > 1 || s.batches[0].claims[0].Step.Queued()) {
				users++
			}
		}
	}
	return users
}

// Claims returns how many claims are in line at a priority or above. Some may be spent, or be on one step.
func (q *Queue[S, B]) Claims(priority wire.Priority) (claims int) {
	for _, c := range q.from(priority) {
		for _, u := range c.waiting {
			for _, s := range u.waiting {
				claims += s.claims
			}
		}
	}
	return claims
}

// Waiting returns the users that have steps in line, once for each of their priorities.
func (q *Queue[S, B]) Waiting() iter.Seq[*User[S, B]] {
	return func(yield func(*User[S, B]) bool) {
		for i := range q.classes {
			for _, u := range q.classes[i].waiting {
				if !yield(u) {
					return
				}
			}
		}
	}
}

// BuildsWaiting returns how many of the user's builds have steps in line.
func (u *User[S, B]) BuildsWaiting() int { return len(u.waiting) }
