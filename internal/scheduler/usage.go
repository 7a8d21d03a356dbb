package scheduler

import (
	"context"
	"time"

	"github.com/quarrylabs/quarry/internal/insight/usage"
	"github.com/quarrylabs/quarry/internal/wire"
)

func (t *term) sampleUsage() {
	for ticks := time.Tick(usage.SampleInterval); ; {
		if _, err := receive(t.ctx, ticks); err != nil {
			return
		}
		if snapshot, err := t.queues(t.ctx); err == nil {
			t.usage.Sample(time.Now(), snapshot)
		}
	}
}

// Usage implements wire.InsightServer.
func (s *scheduler) Usage(ctx context.Context, request *wire.UsageRequest) (answer *wire.FarmUsage, err error) {
	window := time.Duration(min(max(request.GetMinutes(), 1), int64(usage.Kept/time.Minute))) * time.Minute
	err = s.lead(ctx, func(_ context.Context, t *term) error {
		answer = t.usage.Since(time.Now(), window)
		return nil
	})
	return answer, err
}
