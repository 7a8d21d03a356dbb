package scheduler

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// processors keeps evaluation from starving Raft and the builders' streams.
//
// A build that has just begun, or just had news, nearly always has a few steps to want, and its user waits for those.
// So work that only goes on from an earlier turn stands in a line of its own, and joins the others only as it ends.
type processors struct{ all, bulk *semaphore.Weighted }

func newProcessors(count int) processors {
	return processors{semaphore.NewWeighted(int64(count)), semaphore.NewWeighted(int64(count))}
}

// An effort says in which line some work waits.
type effort bool

const freshWork, bulkWork effort = false, true

func (p processors) acquire(ctx context.Context, e effort) error {
	if e == freshWork {
		return p.all.Acquire(ctx, 1)
	}
	err := p.bulk.Acquire(ctx, 1)
	if err == nil {
		if err = p.all.Acquire(ctx, 1); err != nil {
			p.bulk.Release(1)
		}
	}
	return err
}

func (p processors) release(e effort) {
	if p.all.Release(1); e == bulkWork {
		p.bulk.Release(1)
	}
}
