package scheduler

import (
	"context"
	"slices"

	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const failuresShown = 20

// Waits implements wire.InsightServer.
func (s *scheduler) Waits(ctx context.Context, request *wire.WaitsRequest) (answer *wire.BuildWaits, err error) {
	err = s.answer(ctx, func(ctx context.Context, t *term) error {
		sum, parts, err := t.findWhole(ctx, request.GetBuild())
		if err != nil {
			return err
		}
		record, active, err := t.find(ctx, parts[max(slices.IndexFunc(parts, isUnfinished), 0)].GetId())
		var failed []*step.Answer
		if answer = (&wire.BuildWaits{Build: record.Summary()}); active != nil {
			answer, err = await(ctx, t, func(reply func(*wire.BuildWaits)) {
				t.leader.Waits(active, func(waits *wire.BuildWaits) {
					failed = t.leader.Failures(active)
					reply(waits)
				})
			})
		}
		if err == nil && len(failed) > 0 && record.GetRequest().GetKeepGoing() {
			failures := leader.ListFailures(failed)
			answer.Failed = int64(len(failures))
			for _, failure := range failures[:min(len(failures), failuresShown)] {
				answer.Failures = append(answer.Failures, wire.FromFailure(failure))
			}
			for _, f := range failures[len(answer.GetFailures()):] {
				brief := &step.Failure{Name: f.Name, Step: step.Shorten(f.Step, step.MaxLabelBytes), ID: f.ID}
				answer.MoreFailures = append(answer.MoreFailures, wire.FromFailure(brief))
			}
		}
		if _, isPart := wholeOf(parts[0]); isPart && err == nil {
			answer.Build = sum
		}
		return err
	})
	return answer, err
}
