package scheduler

import (
	"context"

	"github.com/quarrylabs/quarry/internal/wire"
)

// Waits implements wire.InsightServer.
func (s *scheduler) Waits(ctx context.Context, request *wire.WaitsRequest) (answer *wire.BuildWaits, err error) {
	err = s.lead(ctx, func(ctx context.Context, t *term) error {
		record, active, err := t.find(ctx, request.GetBuild())
		if answer = (&wire.BuildWaits{Build: record.Summary()}); active != nil {
			answer, err = ask(ctx, t, func() *wire.BuildWaits { return t.leader.Waits(active) })
		}
		return err
	})
	return answer, err
}
