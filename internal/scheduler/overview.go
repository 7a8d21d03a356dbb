package scheduler

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/wire"
)

// snapshotLife bounds what any number of dashboards and scrapes can cost the loop.
const snapshotLife = time.Second

type snapshotCache struct {
	turn   *semaphore.Weighted // a lock that a caller can give up waiting for
	taken  time.Time
	latest *wire.ClusterSnapshot
}

func newSnapshotCache() *snapshotCache { return &snapshotCache{turn: semaphore.NewWeighted(1)} }

// Snapshot implements wire.OverviewServer. What it returns must not be modified.
func (s *scheduler) Snapshot(ctx context.Context, _ *wire.SnapshotRequest) (snapshot *wire.ClusterSnapshot, err error) {
	err = s.lead(ctx, func(ctx context.Context, t *term) error {
		snapshot, err = t.snapshot(ctx)
		return err
	})
	return snapshot, err
}

// queues returns a snapshot without its status.
func (t *term) queues(ctx context.Context) (*wire.ClusterSnapshot, error) {
	reply, err := t.askFarm(ctx, message.FarmQuestion{Topic: message.Snapshot})
	return reply.Snapshot, err
}

func (t *term) snapshot(ctx context.Context) (*wire.ClusterSnapshot, error) {
	cache := t.snapshots
	if err := cache.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer cache.turn.Release(1)
	if time.Since(cache.taken) < snapshotLife {
		return cache.latest, nil
	}
	snapshot, err := t.queues(ctx)
	if err != nil {
		return nil, err
	}
	if snapshot.Status, err = t.Status(ctx, &wire.StatusRequest{}); err != nil {
		return nil, err
	}
	if snapshot.GetStatus().GetLeader() == "" { // the caller or the term ended meanwhile
		return nil, errNotLeading
	}
	cache.taken, cache.latest = time.Now(), snapshot
	return snapshot, nil
}
