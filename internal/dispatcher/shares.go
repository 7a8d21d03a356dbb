package dispatcher

import (
	"github.com/quarrylabs/quarry/internal/dispatcher/queue"
)

type (
	share      = queue.Share[*task, *buildInPool]
	userInPool = queue.User[*task, *buildInPool]
	claim      = queue.Claim[*task]
)

type buildInPool struct {
	*build
	pool        *pool
	claims      []claim  // during Want
	lastBuilder *builder // that finished a step for it
	starved     bool     // see fairshare.go
}

// Queued implements queue.Step.
func (t *task) Queued() bool { return t.state == queued }

func (b *build) shareIn(p *pool) *share {
	for _, s := range b.shares {
		if s.Build.pool == p {
			return s
		}
	}
	s := p.Work.queue.Open(b.user, b.priority, &buildInPool{build: b, pool: p})
	s.SetLeft(b.workLeft())
	b.shares = append(b.shares, s)
	return s
}

// SetLeft says how many steps a build has yet to finish, in all cells. It includes those that it cannot want yet.
func (bd *board) SetLeft(buildID string, steps int) {
	if b := bd.builds[buildID]; b != nil && steps != b.left {
		b.left = steps
		for _, s := range b.shares {
			s.SetLeft(b.workLeft())
		}
	}
}

// workLeft goes by the steps that b waits for here, if nobody has said more, as for an invocation.
func (b *build) workLeft() int { return max(b.left, b.inLine.waiting+b.running) }
