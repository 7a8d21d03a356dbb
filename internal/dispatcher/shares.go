package dispatcher

import (
	"container/heap"
	"math/bits"
	"time"
)

// A share counts the slots that a user or a build holds in one pool. The next
// slot goes to the one that holds the fewest, and then to the one served longest ago.
type share struct {
	held   int
	served uint64
	at     int
}

func (s *share) place() *int { return &s.at }

func (s *share) precedes(other *share) bool {
	if s.held != other.held {
		return s.held < other.held
	}
	return s.served < other.served
}

type userShare struct {
	share
	name    string
	builds  int // that have a share in the pool
	waiting ranking[*buildShare]
}

func (u *userShare) before(other *userShare) bool { return u.precedes(&other.share) }

type buildShare struct {
	share
	build  *build
	pool   *pool
	user   *userShare
	claims claims

	passedOver  bool
	lastBuilder *builder // that finished a step for it
}

func (b *buildShare) before(other *buildShare) bool { return b.precedes(&other.share) }

// A claim is one build's place in line for a task. A task that several builds
// need has a claim from each, and runs at the best.
type claim struct {
	task      *task
	remaining time.Duration
}

// claims is a heap: longest remaining path first, then the oldest task.
type claims []claim

func (c *claims) Len() int      { return len(*c) }
func (c *claims) Swap(i, j int) { (*c)[i], (*c)[j] = (*c)[j], (*c)[i] }

func (c *claims) Less(i, j int) bool {
	a, b := (*c)[i], (*c)[j]
	if a.remaining != b.remaining {
		return a.remaining > b.remaining
	}
	return a.task.serial < b.task.serial
}

// Push and Pop only move the end: passing claims through `any` would allocate for each.
func (c *claims) Push(any) { *c = (*c)[:len(*c)+1] }

func (c *claims) Pop() any {
	clear((*c)[len(*c)-1:])
	*c = (*c)[:len(*c)-1]
	return nil
}

func (b *buildShare) add(c claim) {
	b.claims = append(b.claims, c)[:len(b.claims)]
	heap.Push(&b.claims, nil)
	if len(b.claims) == 1 {
		b.rerank()
	}
}

// hold changes the number of slots that the build and its user hold.
func (b *buildShare) hold(slots int) {
	b.held += slots
	b.user.held += slots
	b.rerank()
}

// nice carries fair shares on to the processors of builders that have more slots
// than cores: the more steps a build has going, the less each of them weighs.
func (b *buildShare) nice() int32 {
	const fewSteps, nicePerDoubling, mostNice = 8, 2, 15
	return int32(min(nicePerDoubling*bits.Len(uint(b.held+len(b.claims))/fewSteps), mostNice))
}

func (b *buildShare) setPassedOver(passedOver bool) {
	b.passedOver = passedOver
	b.rerank()
}

func (b *buildShare) rerank() {
	b.user.waiting.set(b, len(b.claims) > 0 && !b.passedOver)
	b.pool.waiting.set(b.user, len(b.user.waiting) > 0)
}

// next returns the queued task whose turn it is, and whose claim that is.
func (p *pool) next() (*task, *buildShare) {
	for len(p.waiting) > 0 {
		b := p.waiting[0].waiting[0]
		for len(b.claims) > 0 {
			if t := b.claims[0].task; t.state == queued {
				return t, b
			}
			heap.Pop(&b.claims)
		}
		b.claims = nil
		b.rerank()
	}
	return nil, nil
}

func (b *build) shareIn(p *pool) *buildShare {
	for _, s := range b.shares {
		if s.pool == p {
			return s
		}
	}
	user := p.users[b.user]
	if user == nil {
		user = &userShare{name: b.user}
		p.users[b.user] = user
	}
	user.builds++
	s := &buildShare{build: b, pool: p, user: user}
	b.shares = append(b.shares, s)
	return s
}

func (b *buildShare) close() {
	b.claims = nil
	b.rerank()
	if b.user.builds--; b.user.builds == 0 {
		delete(b.pool.users, b.user.name)
	}
}
