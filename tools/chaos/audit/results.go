package audit

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// A result is what one build of a recipe gave, or one call about an action.
type result struct {
	outputs string
	asked   time.Time
	in      record.Event
}

// agree checks that one piece of work has one result, however random it is, or one for each release of an upgrade.
// If it may be made anew, that can happen once it has lain unused for so long.
func (v *Verdict) agree(h *history, results []result, renewedAfter time.Duration) {
	slices.SortFunc(results, func(a, b result) int { return a.in.End.Compare(b.in.End) })
	var kept []result
	for _, next := range results {
		kept = append(slices.DeleteFunc(kept, func(r result) bool {
			return r.outputs == next.outputs || renewedAfter > 0 && next.in.End.Sub(r.asked) > renewedAfter
		}), next)
		if len(kept) > h.releases {
			v.Broke(record.WriteOnce, "the same work gave other outputs in %s than in %s. Has the system image changed?",
				cite(next.in), cite(kept[0].in))
			return
		}
	}
}

func (v *Verdict) sameRecipeSameOutputs(h *history, retention time.Duration) {
	results, renewedAfter := map[string][]result{}, map[string]time.Duration{}
	for _, b := range h.builds {
		if name := b.job.Name(); b.result.State == record.Succeeded {
			results[name] = append(results[name], result{fmt.Sprint(b.result.Outputs), b.submitted, b.end})
			if b.job.Varying {
				renewedAfter[name] = retention
			}
		}
	}
	for name := range results {
		v.agree(h, results[name], renewedAfter[name])
	}
}

// codes are what each call at a gateway may end with. During the faults, so is Unavailable.
var codes = map[record.Op][]string{
	record.OpLookUp: {record.OK, "NotFound"}, record.OpExecute: {record.OK}, record.OpForge: {"PermissionDenied"},
	record.OpResume: {record.OK}, record.OpUpload: {record.OK}, record.OpRead: {record.OK, "NotFound"},
}

// actions checks that a gateway gives only whole results of builders, one for each action, and caches no failure.
func (v *Verdict) actions(h *history, retention time.Duration) {
	results, owed := map[string][]result{}, h.keptActions()
	for _, e := range h.events {
		answer := record.Answer[record.Action](e)
		if codes[e.Op] == nil || answer.Code == "Unavailable" && !e.Final {
			continue
		}
		v.Actions++
		switch {
		case !slices.Contains(codes[e.Op], answer.Code):
			v.Broke(record.Gateway, "want one of %v: %s", codes[e.Op], quote(e))
		case answer.Code != record.OK, e.Op == record.OpUpload, e.Op == record.OpRead: // see digests and exitCode
		case !maps.Equal(e.Files, e.Job.ActionFiles(e.Files)):
			v.Broke(record.Gateway, "%s names %v; want %v", cite(e), e.Files, e.Job.ActionFiles(e.Files))
		case e.Job.Flaw != "" && (answer.Cached || answer.ExitCode != workload.ActionExit),
			e.Job.Flaw == "" && answer.ExitCode != 0:
			v.Broke(record.Gateway, "a wrong exit code, or a cached failure: %s", quote(e))
		case e.Job.Flaw == "":
			results[e.Subject] = append(results[e.Subject], result{fmt.Sprint(e.Files), e.Start, e})
			if e.Final {
				delete(owed, e.Subject)
			}
		}
	}
	for _, all := range results {
		v.agree(h, all, retention)
	}
	for _, e := range owed {
		if h.releases == 1 || e.Start.After(h.upgraded) {
			v.Broke(record.Gateway, "what %s gave was no hit after the faults", cite(e))
		}
	}
}

// keptActions returns the last success of each action during the faults, if its outputs are still promised.
func (h *history) keptActions() map[string]record.Event {
	kept := map[string]record.Event{}
	for _, e := range h.calls {
		if e.Op != record.OpUpload && e.Job.Flaw == "" && !e.Final && e.Start.After(h.horizon) {
			kept[e.Subject] = e
		}
	}
	return kept
}
