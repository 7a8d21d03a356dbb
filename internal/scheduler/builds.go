package scheduler

import (
	"cmp"
	"context"
	"slices"

	"github.com/quarrylabs/quarry/internal/scheduler/catalog"
	"github.com/quarrylabs/quarry/internal/wire"
)

const buildsPerPage = 1000

// Builds implements wire.InsightServer.
func (s *scheduler) Builds(ctx context.Context, request *wire.BuildsRequest) (*wire.BuildsPage, error) {
	page := &wire.BuildsPage{}
	return page, s.lead(ctx, func(ctx context.Context, t *term) (err error) {
		if page.Builds, page.Next, err = t.selectBuilds(ctx, request); err != nil {
			return err
		}
		return t.addProgress(ctx, page.GetBuilds()...)
	})
}

// selectBuilds also says where the next page begins. It holds no record, since each may have a large result.
func (t *term) selectBuilds(ctx context.Context, request *wire.BuildsRequest) (builds []*wire.BuildSummary, next uint64, err error) {
	if request.GetId() != "" {
		record, _, err := t.find(ctx, request.GetId())
		return []*wire.BuildSummary{record.Summary()}, 0, err
	}
	limit := int(request.GetLimit())
	if limit <= 0 || limit > buildsPerPage {
		limit = buildsPerPage
	}
	filter := catalog.Filter{State: request.GetState(), Before: request.GetBefore()}
	if request.User != nil {
		filter.User = new(string(request.GetUser()))
	}
	var last uint64
	err = t.catalog.Each(filter, func(record *wire.Build) bool {
		if slices.ContainsFunc(request.GetLabels(), func(l string) bool { return !slices.Contains(record.GetLabels(), l) }) {
			return ctx.Err() == nil
		}
		if len(builds) == limit {
			next = last
			return false
		}
		builds, last = append(builds, record.Summary()), record.GetAcceptedIndex()
		return true
	})
	return builds, next, cmp.Or(err, ctx.Err())
}

// addProgress gives unfinished builds their present progress.
func (t *term) addProgress(ctx context.Context, builds ...*wire.BuildSummary) error {
	unfinished := slices.DeleteFunc(slices.Clone(builds), func(build *wire.BuildSummary) bool { return build.GetState() != wire.StateAccepted })
	if len(unfinished) == 0 {
		return nil
	}
	progress, err := ask(ctx, t, func() (progress []*wire.Progress) {
		for _, build := range unfinished {
			progress = append(progress, t.progress(build.GetId()))
		}
		return progress
	})
	for i := range progress {
		unfinished[i].Progress = progress[i]
	}
	return err
}
