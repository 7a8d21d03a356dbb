package audit

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
)

// A naming is a command that gave the build which its key named at some moment while it ran.
type naming struct {
	record.Event
	build *build
}

// keys checks that one user's key names one build at a time, and that no other submission is given that build.
func (v *Verdict) keys(h *history) {
	type key struct{ user, key string }
	namings, retries, firsts := map[key][]naming{}, map[key][]record.Event{}, map[string]record.Event{}
	for _, e := range h.events {
		if e.Op != record.OpBuild || e.Job == nil {
			continue
		}
		id, k := record.Answer[record.Build](e).ID, key{e.Job.User, e.Job.Key}
		if e.Job.Again { // even one that got no answer may have started a build
			retries[k] = append(retries[k], e)
		}
		if id == "" {
			continue
		}
		if k.key != "" {
			namings[k] = append(namings[k], naming{e, h.builds[id]})
		}
		if first, ok := firsts[id]; !ok {
			firsts[id] = e
		} else if k.key == "" || k != (key{first.Job.User, first.Job.Key}) {
			v.Broke(record.Kept, "build %s was given to both %s and %s", id, cite(first), cite(e))
		}
	}
	for k := range namings {
		v.succession(namings[k], retries[k])
	}
}

// succession checks the namings of one key, by their ends. Only --again moves the key on, once for each command, and
// just if its build has failed. It never goes back.
func (v *Verdict) succession(namings []naming, retries []record.Event) {
	firsts := map[*build]naming{}
	for i, later := range namings {
		b := later.build
		if _, known := firsts[b]; !known {
			firsts[b] = later
		}
		tooLate := func(retry record.Event) bool { return retry.Start.After(later.End) }
		if len(firsts) > 1+len(slices.DeleteFunc(slices.Clone(retries), tooLate)) {
			v.Broke(record.Kept, "the key of build %s now gives another: %s", namings[0].build.id, quote(later.Event))
			return
		}
		if later.Job.Again && b.result.State == record.Failed && b.end.End.Before(later.Start) {
			v.Broke(record.Kept, "build %s had failed, and was not replaced: %s", b.id, quote(later.Event))
		}
		for _, earlier := range namings[:i] {
			inTurn := earlier.End.Before(later.Start)
			switch {
			case earlier.build == b:
			case inTurn && firsts[b].End.Before(earlier.Start):
				v.Broke(record.Kept, "the key of build %s went back: %s", earlier.build.id, quote(later.Event))
			case !earlier.build.mayHaveFailed(later.End) && (inTurn || !b.mayHaveFailed(later.End)):
				v.Broke(record.Kept, "build %s was replaced before it failed: %s", earlier.build.id, quote(later.Event))
			}
		}
	}
	v.Replaced += len(firsts) - 1
}

func (b *build) mayHaveFailed(by time.Time) bool {
	if b.job.Endless && b.result.Failure.Name == "cancelled" {
		return b.cancelled.Before(by)
	}
	return b.result.State != record.Succeeded
}
