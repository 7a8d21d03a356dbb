package scheduler

// A command that must work on its own machine in between, as "quarry ninja" does, submits several builds. Questions
// about any of these parts are answered for them all. Nothing that schedules knows of them: see journal/ninja-one-id.md.

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/scheduler/catalog"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A whole names the parts of one command. It has the user, so that nobody can add a part to another's build.
type whole struct{ user, first string }

func wholeOf(build *wire.BuildSummary) (w whole, isPart bool) {
	if role := wire.PartRoleOf(build.GetLabels()); role.IsPart {
		return whole{string(build.GetRequest().GetUser()), cmp.Or(role.First, build.GetId())}, true
	}
	return whole{}, false
}

// partsOf returns all parts of those of the builds that are one, newest first.
func (t *term) partsOf(ctx context.Context, builds ...*wire.BuildSummary) (map[whole][]*wire.BuildSummary, error) {
	parts, open := map[whole][]*wire.BuildSummary{}, map[whole]bool{}
	var filter catalog.Filter
	for _, build := range builds {
		if w, isPart := wholeOf(build); isPart {
			if open[w] = true; len(builds) == 1 {
				filter.User = &w.user
			}
		}
	}
	if len(open) == 0 {
		return parts, nil
	}
	err := t.catalog.Each(filter, func(record *wire.Build) bool {
		build := record.Summary()
		if w, _ := wholeOf(build); open[w] {
			if parts[w] = append(parts[w], build); w.first == build.GetId() {
				delete(open, w)
			}
		}
		return len(open) > 0 && ctx.Err() == nil
	})
	return parts, cmp.Or(err, ctx.Err())
}

func isEnd(build *wire.BuildSummary) bool { return wire.PartRoleOf(build.GetLabels()).IsEnd }

// withSteps leaves out the part that only tells of the end, unless there is no other.
func withSteps(parts []*wire.BuildSummary) []*wire.BuildSummary {
	if len(parts) > 1 && isEnd(parts[0]) {
		return parts[1:]
	}
	return parts
}

// findParts returns the builds in which to look for the steps of this one, newest first.
func (t *term) findParts(ctx context.Context, id string) ([]*wire.BuildSummary, error) {
	parts, err := t.findAllParts(ctx, id)
	return withSteps(parts), err
}

// findAllParts returns a build and any other parts of its command, newest first.
func (t *term) findAllParts(ctx context.Context, id string) ([]*wire.BuildSummary, error) {
	record, _, err := t.find(ctx, id)
	if err != nil {
		return nil, err
	}
	build := record.Summary()
	parts, err := t.partsOf(ctx, build)
	w, _ := wholeOf(build)
	if slices.ContainsFunc(parts[w], func(part *wire.BuildSummary) bool { return part.GetId() == id }) {
		return parts[w], err
	}
	return []*wire.BuildSummary{build}, err
}

// findWhole is findParts, with their sum.
func (t *term) findWhole(ctx context.Context, id string) (*wire.BuildSummary, []*wire.BuildSummary, error) {
	parts, err := t.findAllParts(ctx, id)
	if err != nil {
		return nil, nil, err
	} else if _, isPart := wholeOf(parts[0]); !isPart {
		return parts[0], parts, t.addProgress(ctx, parts[0])
	}
	sum, err := t.sumUp(ctx, parts)
	return sum, withSteps(parts), err
}

// endOf returns the part that says how the command has ended, or nil. No other part's result says it, since the command
// may yet mend a failure, or fail on its own machine. But it never outlives a cancellation.
func endOf(parts []*wire.BuildSummary) *wire.BuildSummary {
	i := slices.IndexFunc(parts, func(part *wire.BuildSummary) bool {
		return isEnd(part) || part.GetFailure() == string(step.Cancelled)
	})
	if i < 0 || slices.ContainsFunc(parts, isUnfinished) {
		return nil
	}
	return parts[i]
}

// resultOfWhole returns how the command ended that a build is a part of, or nil if it is no part.
func (t *term) resultOfWhole(ctx context.Context, id string) (*wire.BuildResult, error) {
	parts, err := t.findAllParts(ctx, id)
	if err != nil || !wire.PartRoleOf(parts[0].GetLabels()).IsPart {
		return nil, err
	}
	sum, err := t.sumUp(ctx, parts)
	if err != nil {
		return nil, err
	} else if isUnfinished(sum) {
		return nil, status.Errorf(codes.FailedPrecondition, "build %s is a 'quarry ninja' that has not told the cluster "+
			"of its end. It still runs or was killed, so wait for that command itself", id)
	}
	result := &wire.BuildResult{Progress: sum.GetProgress(), Failure: wire.PartRoleOf(parts[0].GetLabels()).Failure}
	for _, part := range parts {
		if part.GetFailure() != sum.GetFailure() || !slices.Equal(part.GetFailedStep(), sum.GetFailedStep()) {
			continue
		}
		record, _, err := t.find(ctx, part.GetId())
		if own := record.GetResult().GetFailure(); own != nil || err != nil { // that has a message and a log
			result.Failure = own
			return result, err
		}
	}
	return result, nil
}

// sumUp returns a summary with the id of the first part.
func (t *term) sumUp(ctx context.Context, parts []*wire.BuildSummary) (*wire.BuildSummary, error) {
	if err := t.addProgress(ctx, parts...); err != nil {
		return nil, err
	}
	first := parts[len(parts)-1]
	sum := &wire.BuildSummary{
		Id: first.GetId(), Request: first.GetRequest(), Accepted: first.GetAccepted(), State: wire.StateAccepted,
		Progress: new(wire.Progress),
		Labels: slices.DeleteFunc(slices.Clone(first.GetLabels()), func(label string) bool {
			return wire.PartRoleOf([]string{label}).IsPart
		}),
	}
	for _, part := range slices.Backward(withSteps(parts)) {
		sum.Parts = append(sum.Parts, part.GetId())
		sum.Progress.Total += part.GetProgress().GetTotal()
		sum.Progress.Ran += part.GetProgress().GetRan()
		sum.Progress.Cached += part.GetProgress().GetCached()
		sum.Progress.Running += part.GetProgress().GetRunning()
		sum.Progress.Storing += part.GetProgress().GetStoring()
	}
	if end := endOf(parts); end != nil {
		sum.State, sum.Finished = end.GetState(), end.GetFinished()
		sum.Failure, sum.FailedStep = end.GetFailure(), end.GetFailedStep()
	}
	return sum, nil
}

func isUnfinished(build *wire.BuildSummary) bool { return build.GetState() == wire.StateAccepted }

// foldParts puts the sum of a command's parts in the place of the newest, and drops the others. If the list began with
// the newest of all builds, any newer part has come since.
func (t *term) foldParts(ctx context.Context, builds []*wire.BuildSummary, fromNewest bool) (
	folded []*wire.BuildSummary, _ error,
) {
	shown := map[whole]bool{}
	parts, err := t.partsOf(ctx, builds...)
	for i := 0; i < len(builds) && err == nil; i++ {
		build := builds[i]
		if w, _ := wholeOf(build); parts[w] != nil {
			if shown[w] || !fromNewest && parts[w][0].GetId() != build.GetId() {
				continue
			}
			shown[w] = true
			build, err = t.sumUp(ctx, parts[w])
		}
		folded = append(folded, build)
	}
	return folded, err
}

// joinTimelines takes those of the parts, newest first. The critical path leads back from the part that ended last,
// each time to the last one that had ended by then.
func joinTimelines(sum *wire.BuildSummary, parts []*wire.BuildTimeline) *wire.BuildTimeline {
	joined := &wire.BuildTimeline{Build: sum, Stored: true}
	slices.SortStableFunc(parts, func(a, b *wire.BuildTimeline) int {
		return cmp.Compare(b.GetBuild().GetFinished(), a.GetBuild().GetFinished())
	})
	var path []*wire.Span
	by := sum.GetFinished()
	for _, part := range parts {
		part = proto.CloneOf(part) // the leader may still hold its spans
		shift := max(part.GetBuild().GetAccepted()-sum.GetAccepted(), 0)
		for _, span := range part.GetSpans() {
			span.Wanted += shift
			for _, time := range []*int64{&span.Leased, &span.Ended} {
				if *time != 0 {
					*time += shift
				}
			}
		}
		joined.Spans = append(joined.Spans, part.GetSpans()...)
		joined.Now, joined.Stored = max(joined.GetNow(), part.GetNow()+shift), joined.GetStored() && part.GetStored()
		if by != 0 && part.GetBuild().GetFinished() <= by {
			by = part.GetBuild().GetAccepted()
			for _, place := range slices.Backward(part.GetCriticalPath()) {
				path = append(path, part.GetSpans()[place])
			}
		}
	}
	slices.SortStableFunc(joined.GetSpans(), func(a, b *wire.Span) int {
		return cmp.Compare(a.GetWanted(), b.GetWanted())
	})
	for _, span := range slices.Backward(path) {
		joined.CriticalPath = append(joined.CriticalPath, int32(slices.Index(joined.GetSpans(), span)))
	}
	return joined
}
