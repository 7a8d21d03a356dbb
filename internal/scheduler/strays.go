package scheduler

import (
	"context"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/wire"
)

// strayLife is how long a cell that has been replaced without knowing it goes on leasing. It takes up to 15 s to find
// its stream to the leader dead, and then waits 15 s for another.
const strayLife = 30 * time.Second

// strays says for how long there may be such a cell. Only a divided farm has cells that outlast their streams.
type strays struct {
	divided bool // as the last epoch began
	until   time.Time
}

// noteEpoch takes the number of cells as an epoch begins, in the place of one that may be such a cell.
func (s *strays) noteEpoch(cells int, now time.Time) {
	if s.divided || cells > 1 {
		s.until = now.Add(strayLife)
	}
	s.divided = cells > 1
}

// awaitCells returns once every builder takes its leases from a cell that has applied all that this leader has.
//
// A cell answers a question only when it has read the ledger as far as the leader, or else its successor does.
// A builder speaks to one cell at a time, so only one that is missing can be with a cell that has been replaced.
func (t *term) awaitCells(ctx context.Context) error {
	builders, err := t.builderStatuses(ctx)
	if err != nil {
		return err
	}
	until, err := ask(ctx, t, func() time.Time { return t.strays.until })
	missing := func(builder *wire.NodeStatus) bool { return !builder.GetUp() }
	for err == nil && slices.ContainsFunc(builders, missing) && time.Now().Before(until) {
		if err = sleep(ctx, 2*leader.TickInterval); err == nil {
			builders, err = t.builderStatuses(ctx)
		}
	}
	return err
}
