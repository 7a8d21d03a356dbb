package scheduler

import (
	"context"

	"github.com/quarrylabs/quarry/internal/scheduler/catalog"
	"github.com/quarrylabs/quarry/internal/wire"
)

const buildsPerPage = 1000

// Builds implements wire.InsightServer.
func (s *scheduler) Builds(ctx context.Context, request *wire.BuildsRequest) (*wire.BuildsPage, error) {
	page := &wire.BuildsPage{}
	return page, s.lead(ctx, func(ctx context.Context, t *term) error {
		records, err := t.selectBuilds(ctx, request, page)
		if err == nil {
			page.Builds, err = t.summarise(ctx, records...)
		}
		return err
	})
}

// selectBuilds also sets where the next page begins.
func (t *term) selectBuilds(ctx context.Context, request *wire.BuildsRequest, page *wire.BuildsPage) (records []*wire.Build, err error) {
	if request.GetId() != "" {
		record, _, err := t.find(ctx, request.GetId())
		return []*wire.Build{record}, err
	}
	limit := int(request.GetLimit())
	if limit <= 0 || limit > buildsPerPage {
		limit = buildsPerPage
	}
	filter := catalog.Filter{State: request.GetState(), Before: request.GetBefore()}
	if request.User != nil {
		filter.User = new(string(request.GetUser()))
	}
	err = t.catalog.Each(filter, func(record *wire.Build) bool {
		if len(records) == limit {
			page.Next = records[limit-1].GetAcceptedIndex()
			return false
		}
		records = append(records, record)
		return true
	})
	return records, err
}

// summarise gives unfinished builds their present progress.
func (t *term) summarise(ctx context.Context, records ...*wire.Build) ([]*wire.BuildSummary, error) {
	summaries := make([]*wire.BuildSummary, len(records))
	var unfinished []*wire.BuildSummary
	for i, record := range records {
		if summaries[i] = record.Summary(); record.GetResult() == nil {
			unfinished = append(unfinished, summaries[i])
		}
	}
	if len(unfinished) == 0 {
		return summaries, nil
	}
	return ask(ctx, t, func() []*wire.BuildSummary {
		for _, summary := range unfinished {
			summary.Progress = t.progress(summary.GetId())
		}
		return summaries
	})
}
