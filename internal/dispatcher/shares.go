package dispatcher

import (
	"math/bits"

	"github.com/quarrylabs/quarry/internal/dispatcher/queue"
	"github.com/quarrylabs/quarry/internal/wire"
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

// nice carries fair shares on to the processors of builders that have more slots
// than cores: the more slots a build holds, the less its next step weighs. Its longest paths start first, and so weigh most.
func nice(s *share) int32 {
	const fewSteps, nicePerDoubling, mostNice = 8, 2, 15
	if s.Priority() == wire.Batch {
		return mostNice
	}
	return int32(min(nicePerDoubling*bits.Len(uint(s.Held())/fewSteps), mostNice))
}

// givesWay reports whether s's steps should leave some processors free. That slows its build, so only small ones are worth it.
func (bd *board) givesWay(s *share) bool {
	return bd.largeBuilds[s.Build.id] && len(bd.builds) > len(bd.largeBuilds)
}

// A large build starts its longest steps first, so if they filled the pool, no slot would come free for
// seconds. In a large pool it therefore runs short steps in each builder's last slots. No slot is held
// idle for this, and none goes to another build: a free one belongs to whoever's turn it is.
const (
	minSlotsForShort = 512
	// slotsPerShort gives the part of a builder's slots that turn over quickly.
	slotsPerShort = 16
	// A short step is the shortest of shortSample, from a build with at least minClaimsForShort in line.
	shortSample       = 16
	minClaimsForShort = 256
)

// shortStep returns a short step of the build if b's next slot should have one, or else nil.
func (as *assigner) shortStep(s *share, b *builder) *task {
	if b.Pool.Slots < minSlotsForShort || s.Len() < minClaimsForShort || b.Free()+b.Work.short > b.Slots/slotsPerShort {
		return nil
	}
	var best claim
	for c := range s.Short(shortSample, as.serial) {
		if t := c.Step; t.fits(b) && len(t.spoilers) == 0 && (best.Step == nil || c.Remaining < best.Remaining) {
			best = c
		}
	}
	if best.Step == nil || as.describe(best.Step).Heavy() || !best.Step.fits(b) {
		return nil
	}
	return best.Step
}
