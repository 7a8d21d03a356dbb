package explain

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Rerun says why a step ran again.
type Rerun struct {
	Explanation
	Reason  string // a word for programs
	Message string // the end of a sentence that begins with the step's name
}

// Why explains a comparison, and reads directories from store.
func Why(ctx context.Context, store content.Store, comparison *wire.Comparison) (*Rerun, error) {
	rerun := &Rerun{}
	if earlier := comparison.GetEarlier(); earlier != nil {
		explanation, err := Compare(ctx, store, earlier, comparison.GetStep())
		if err != nil {
			return nil, err
		}
		rerun.Explanation = *explanation
	}
	rerun.Reason, rerun.Message = rerunReason(comparison, len(rerun.Differences) > 0 || rerun.More)
	return rerun, nil
}

func rerunReason(comparison *wire.Comparison, differs bool) (reason, message string) {
	step, earlier := comparison.GetStep(), comparison.GetEarlier()
	when := func(microseconds int64) string { return time.UnixMicro(microseconds).Format(time.DateTime) }
	other := fmt.Sprintf("build %s (%s, %s)", earlier.GetBuild().GetId(), earlier.GetBuild().GetRequest().GetUser(), when(earlier.GetBuild().GetAccepted()))
	entry := step.GetEntry()
	if comparison.GetOtherFile() {
		other += ", which was of another recipe file (no run from this one was found)"
	}
	if comparison.GetOtherRoute() {
		other += ", which came to its recipe by another route (so it may be another step of that name)"
	}
	switch {
	case differs:
		return "differs", "differs from its run in " + other
	case step.GetHow() == query.Cached:
		return "cached", fmt.Sprintf("did not run: the trace had its result, from %s at %s", entry.GetBuilder(), when(entry.GetRecorded()))
	case step.GetBuild().GetRequest().GetCheck() && entry != nil && entry.GetRecorded() <= step.GetBuild().GetAccepted():
		return "check", "ran again because the build is a --check"
	case earlier == nil && comparison.GetAmbiguous():
		return "first", "has no earlier run that is known to be its own: several steps of that name fit equally"
	case earlier == nil && comparison.GetSearched() == 0:
		return "first", "has no earlier run: there is no earlier build to compare with"
	case earlier == nil:
		builds := "1 recent build"
		if comparison.GetSearched() > 1 {
			builds = fmt.Sprint(comparison.GetSearched(), " recent builds")
		}
		return "first", "has no earlier run in the " + builds + " searched; 'quarry why " +
			step.GetBuild().GetId() + " STEP --against BUILD' takes another"
	case earlier.GetHow() == query.Failed:
		return "failed_before", "is the same as in " + other + ", where it failed, and failures are not recorded"
	case bytes.Equal(earlier.GetId(), step.GetId()):
		return "same", "is the same as in " + other
	}
	return "unusable", "differs in nothing that counts from its run in " + other + ". " +
		"That result was quarantined, lost its outputs, or was recorded too late to serve"
}
