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
	b.shares = append(b.shares, s)
	return s
}
