package scheduler

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/scheduler/catalog"
	"github.com/quarrylabs/quarry/internal/wire"
)

const buildsPerPage = 1000

// Builds implements wire.InsightServer.
func (s *scheduler) Builds(ctx context.Context, request *wire.BuildsRequest) (*wire.BuildsPage, error) {
	page := &wire.BuildsPage{BySource: true}
	if err := wire.CheckCommit(request.GetCommit()); err != nil {
		return nil, invalid(err)
	}
	return page, s.answer(ctx, func(ctx context.Context, t *term) (err error) {
		if request.GetId() != "" {
			summary, _, err := t.findWhole(ctx, request.GetId())
			if page.Builds = []*wire.BuildSummary{summary}; err != nil || summary.GetState() != wire.StateSucceeded {
				return err
			}
			record, _, err := t.find(ctx, summary.GetId())
			summary.Images = record.GetImages()
			return err
		}
		if page.Builds, page.Next, err = t.selectBuilds(ctx, request); err != nil {
			return err
		}
		if err := t.addProgress(ctx, page.GetBuilds()...); err != nil || request.GetState() == wire.StateAccepted {
			return err // whoever lists those may want to cancel each
		}
		fromNewest := request.GetBefore() == 0 && request.GetEarlierThan() == ""
		page.Builds, err = t.foldParts(ctx, page.GetBuilds(), fromNewest && request.GetState() == "")
		page.Builds = slices.DeleteFunc(page.GetBuilds(), func(sum *wire.BuildSummary) bool {
			return request.GetState() != "" && sum.GetState() != request.GetState()
		})
		return err
	})
}

// selectBuilds also says where the next page begins. It holds no record, since each may have a large result.
func (t *term) selectBuilds(ctx context.Context, request *wire.BuildsRequest) (builds []*wire.BuildSummary, next uint64, err error) {
	limit := int(request.GetLimit())
	if limit <= 0 || limit > buildsPerPage {
		limit = buildsPerPage
	}
	filter := catalog.Filter{
		State: request.GetState(), Before: request.GetBefore(),
		Labels: request.GetLabels(), Commit: request.GetCommit(), File: string(request.GetFile()),
	}
	if request.GetEarlierThan() != "" {
		later, _, err := t.find(ctx, request.GetEarlierThan())
		if err != nil {
			return nil, 0, err
		}
		filter.Before = later.GetAcceptedIndex()
	}
	if request.Target != nil {
		filter.Target = new(string(request.GetTarget()))
	}
	if request.User != nil {
		filter.User = new(string(request.GetUser()))
	}
	var last uint64
	rows, met := 0, map[whole]bool{}
	err = t.catalog.Each(filter, func(record *wire.Build) bool {
		w, isPart := wholeOf(record.Summary())
		if !met[w] || request.GetState() == wire.StateAccepted {
			if rows++; rows > limit {
				next = last
				return false
			}
		}
		met[w] = isPart
		builds, last = append(builds, record.Summary()), record.GetAcceptedIndex()
		return true
	})
	return builds, next, cmp.Or(err, ctx.Err())
}

// addProgress gives unfinished builds their present progress.
func (t *term) addProgress(ctx context.Context, builds ...*wire.BuildSummary) error {
	unfinished := slices.DeleteFunc(slices.Clone(builds), func(b *wire.BuildSummary) bool { return !isUnfinished(b) })
	if len(unfinished) == 0 {
		return nil
	}
	all, err := ask(ctx, t, func() (all []*wire.Progress) {
		for _, build := range unfinished {
			var progress *wire.Progress
			if b := t.leader.Active(build.GetId()); b != nil {
				progress = proto.CloneOf(b.Progress())
			}
			all = append(all, progress)
		}
		return all
	})
	for i, progress := range all {
		unfinished[i].Progress = progress
	}
	return err
}
