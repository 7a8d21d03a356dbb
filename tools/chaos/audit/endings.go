package audit

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// ending checks that a build ended, once, in the way that its recipe calls for, and is still known after the faults.
func (v *Verdict) ending(h *history, b *build, clocks Clocks) {
	v.Builds++
	remembered := false
	for _, e := range b.answers {
		answer := record.Answer[record.Build](e)
		if e.Op == record.OpCancel && e.Exit == 0 && !answer.Ended() {
			v.Broke(record.Commands, "cancel returned before the end: %s", quote(e))
		}
		if !answer.Ended() {
			continue
		}
		remembered = remembered || e.Final && e.Op == record.OpWait
		if answer.ID != b.id || answer.State != b.result.State || answer.Failure != b.result.Failure ||
			!maps.Equal(answer.Outputs, b.result.Outputs) {
			v.Broke(record.Kept, "build %s ended as %+v, and later: %s", b.id, b.result, quote(e))
		}
	}
	if !b.result.Ended() {
		v.Broke(record.BuildsEnd, "build %s never ended: %s", b.id, quote(b.answers[len(b.answers)-1]))
		return
	}
	if !remembered && !b.lapsed {
		v.Broke(record.Kept, "build %s gave no result after the faults", b.id)
	}

	want, failure := b.job.Flaw, b.result.Failure
	switch {
	case b.job.Endless:
		want = "cancelled"
	case b.job.Check && b.job.Shape == workload.Witness && !h.foundNoEntry(b):
		want = "nondeterministic"
	}
	switch {
	case b.result.State == record.Succeeded:
		v.Succeeded++
		if want != "" {
			v.Broke(record.OutputsKept, "build %s of %+v succeeded, and must fail with %s", b.id, b.job, want)
		}
	case failure.Name == "cancelled":
		v.Cancelled++
		if (b.cancelled.IsZero() || b.cancelled.After(b.end.End)) && !h.maySupersede(b) {
			v.Broke(record.BuildsEnd, "build %s of %+v was cancelled by nobody", b.id, b.job)
		}
	case failure.Name == "step_failed" && b.job.Shape == workload.Coin, // see reports
		failure.Name == "fetch_failed" && b.job.DeadEnd:
		v.Failed++
	case blamesHandBacks(failure) && h.mostHandBacks(b, clocks) >= record.MostHandBacks,
		failure.Name == "builder_lost" && h.mostDeaths(b.submitted, b.end.End) >= 5,
		h.longOutage(shortOf[failure.Name], b.submitted, b.end.End):
		v.Failed++
		v.Excused++
	default:
		v.Failed++
		if want == "" || failure.Name != want || !blamesRightly(failure) {
			v.Broke(record.BuildsEnd, "build %s of %+v, %s to %s, failed with %+v; want %q", b.id, b.job,
				b.submitted.UTC().Format("15:04:05.000"), b.end.End.UTC().Format("15:04:05.000"), failure, want)
		}
	}
}

// foundNoEntry reports whether a check succeeded as the first build of its recipe on the builders of another release.
func (h *history) foundNoEntry(b *build) bool {
	sent := h.submissions[b.submission()].from
	older := func(step record.Step) bool { return step.Recorded.Before(sent) }
	return h.releases > 1 && b.result.State == record.Succeeded && !slices.ContainsFunc(b.steps(), older)
}

// A submission is all tries of one user's key, or one command without a key.
type submission struct{ user, group, key string }

func submissionOf(e record.Event) submission {
	return submission{e.Job.User, e.Job.Group, cmp.Or(e.Job.Key, e.Start.String())}
}

func (b *build) submission() submission { return submissionOf(b.answers[0]) }

// findSubmissions returns the span in which each was accepted, if it was.
func (h *history) findSubmissions() map[submission]span {
	spans, answered := map[submission]span{}, map[submission]bool{}
	for _, e := range h.events {
		if e.Op != record.OpBuild || e.Job == nil || answered[submissionOf(e)] {
			continue
		}
		s := submissionOf(e)
		spans[s], answered[s] = span{cmp.Or(spans[s].from, e.Start), e.End}, record.Answer[record.Build](e).ID != ""
	}
	return spans
}

// maySupersede reports whether another build of the same user and group can have been accepted while b ran.
func (h *history) maySupersede(b *build) bool {
	own, all := b.submission(), h.submissions
	for other, s := range all {
		if own.group != "" && other.user == own.user && other.group == own.group && other.key != own.key &&
			s.to.After(all[own].from) && s.from.Before(b.end.End) {
			return true
		}
	}
	return false
}

// blamesRightly reports whether the failure of a step's process names the flawed step, and quotes its last output.
func blamesRightly(f record.Failure) bool {
	if f.Name == "step_failed" && !strings.HasSuffix(strings.TrimSpace(f.Message), workload.LastWords) {
		return false
	}
	return f.Step == workload.FlawedStep || !slices.Contains([]string{"step_failed", "missing_output", "timeout"}, f.Name)
}

// shortOf gives, for the failures that the farm may cause, the role that must have been out of use.
var shortOf = map[string]string{"no_builder": "builder", "cache_unavailable": "cache"}

// longOutage reports whether one outage of a role took up a whole minute of a span. Only then does the manual let
// the farm give up.
func (h *history) longOutage(role string, from, to time.Time) bool {
	return slices.ContainsFunc(h.outages, func(e record.Event) bool {
		return e.Subject == role && min(e.Took(), to.Sub(from), e.End.Sub(from), to.Sub(e.Start)) >= time.Minute
	})
}

// mostDeaths is the most builders that can have been lost under one step during a span, and have counted against it.
// A step is on one builder at a time, so mishaps of one instant are one. And a repeat on one builder does not count
// while a sound one has been tried less, which is surely so if that has had fewer mishaps.
func (h *history) mostDeaths(from, to time.Time) int {
	instants, total := map[int64]bool{}, 0
	suffered, counted := map[string]int{}, map[string]int{}
	for _, e := range h.mishaps {
		if e.End.Before(from) || e.Start.After(to) {
			continue
		}
		instants[e.Start.UnixNano()] = true
		if !slices.ContainsFunc(e.Args, func(sound string) bool { return suffered[sound] < counted[e.Subject] }) {
			counted[e.Subject]++
			total++
		}
		suffered[e.Subject]++
	}
	return min(total, len(instants))
}
