package audit

import (
	"encoding/json"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
)

// commands checks each event by itself: that it ended, printed JSON, and exited as it should.
func (v *Verdict) commands(h *history) {
	for _, e := range h.events {
		switch e.Op {
		case record.OpFault:
			v.Faults++
			continue
		case record.OpProblem:
			v.Broke(Recovery, "at %s: %s", e.End.UTC().Format(time.TimeOnly), e.Stderr)
			continue
		}
		v.Commands++
		v.Slowest = max(v.Slowest, e.Took())
		_, notJSON := record.Lines[json.RawMessage](e)
		switch {
		case e.Exit == record.Hung:
			v.Broke(BuildsEnd, "hung: %s", quote(e))
		case notJSON != nil:
			v.Broke(Commands, "not JSON: %s", quote(e))
		case e.Exit == record.ExitUnreachable:
			v.Unreachable++
			if e.Op == record.OpWait && e.Took() < time.Minute {
				v.Broke(Commands, "wait gave up within 60 s: %s", quote(e))
			}
		default:
			v.exitCode(e)
		}
	}
}

func (v *Verdict) exitCode(e record.Event) {
	want, promise := 0, Commands
	switch e.Op {
	case record.OpBuild, record.OpWait:
		answer := record.Answer[record.Build](e)
		detached := e.Job != nil && e.Job.Detach
		switch {
		case e.Job != nil && e.Job.Clash:
			want, promise = record.ExitUsage, Kept
		case answer.State == record.Refused && e.Job != nil && e.Job.NoRetry:
			want = record.ExitOverloaded
		case answer.State == record.Failed && detached && e.Exit == 0: // a repeated key, and only acceptance was asked
		case answer.State == record.Failed:
			want = record.ExitFailed
		case answer.State == record.Succeeded:
			promise = Outputs
		case e.Op == record.OpWait && e.Exit == record.ExitUsage:
			promise = Kept
		case !detached || answer.State != record.Accepted || answer.ID == "":
			v.Broke(Commands, "no result: %s", quote(e))
			return
		}
	case record.OpCat:
		promise = Outputs
	case record.OpSteps, record.OpCancel:
		promise = Kept
	case record.OpTrace:
		if e.Exit == record.ExitFailed && e.Subject != record.AllEntries {
			return // the rule on the trace knows whether there is an entry
		}
	}
	if e.Exit != want {
		v.Broke(promise, "want exit %d: %s", want, quote(e))
	}
}

// keys checks that one user's key is one build, and that no other submission is given that build.
func (v *Verdict) keys(h *history) {
	type key struct{ user, key string }
	ids, firsts := map[key]string{}, map[string]record.Event{}
	for _, e := range h.events {
		if e.Op != record.OpBuild || e.Job == nil {
			continue
		}
		id, k := record.Answer[record.Build](e).ID, key{e.Job.User, e.Job.Key}
		if id == "" {
			continue
		}
		if earlier := ids[k]; k.key != "" && earlier != "" && earlier != id {
			v.Broke(Kept, "the key of build %s now gives another: %s", earlier, quote(e))
		}
		if first, ok := firsts[id]; !ok {
			firsts[id] = e
		} else if k.key == "" || k != (key{first.Job.User, first.Job.Key}) {
			v.Broke(Kept, "build %s was given to both %s and %s", id, cite(first), cite(e))
		}
		ids[k] = id
	}
}
