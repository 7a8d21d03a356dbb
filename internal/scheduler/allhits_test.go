package scheduler

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quarrylabs/quarry/internal/wire"
)

func TestTheLookForHitsWaitsItsTurnAsLongAsItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &scheduler{queries: semaphore.NewWeighted(1)}
		s.queries.TryAcquire(1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if s.isAllHits(ctx, &wire.BuildAccepted{}, nil); ctx.Err() == nil {
			t.Error("it has judged a build that it has not looked at")
		}
	})
}
