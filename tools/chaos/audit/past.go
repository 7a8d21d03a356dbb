package audit

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// past checks what the farm says of its builds, its usage and its flaky steps. No change of leader may lose any of
// that, or count it twice. The record must be shorter than the retention time, and its questions asked in turn.
func (v *Verdict) past(h *history) {
	var usage, flaky record.Event
	for _, e := range h.events {
		if e.Exit != 0 {
			continue
		}
		switch e.Op {
		case record.OpBuilds:
			v.catalog(h, e)
		case record.OpUsage:
			v.usage(h, usage, e)
			usage = e
		case record.OpFlaky:
			v.flaky(h, flaky, e)
			flaky = e
		default:
			continue
		}
		v.Accounts++
	}
}

// mostBuilds returns how many builds each user can have had by some time.
func (h *history) mostBuilds(by time.Time) map[string]int {
	most, seen := map[string]int{}, map[string]bool{}
	for _, e := range h.events {
		if e.Op != record.OpBuild || e.Job == nil || e.Start.After(by) || e.Exit == record.ExitUsage {
			continue
		}
		if id := record.Answer[record.Build](e).ID; id == "" || !seen[id] {
			seen[id] = true
			most[e.Job.User]++
		}
	}
	return most
}

func (v *Verdict) catalog(h *history, e record.Event) {
	listed, counts := map[string]record.Listed{}, map[string]int{}
	for _, line := range lines[record.Listed](e) {
		if _, twice := listed[line.ID]; twice {
			v.Broke(record.Past, "%s lists build %s twice", cite(e), line.ID)
		}
		listed[line.ID] = line
		counts[line.User]++
	}
	for id, b := range h.builds {
		line, ok := listed[id]
		ended := line.State != record.Accepted || b.result.Ended() && b.end.End.Before(e.Start)
		switch {
		case !ok && b.answers[0].End.Before(e.Start):
			v.Broke(record.Past, "%s lacks build %s", cite(e), id)
		case ok && (line.User != b.job.User || ended && line.State != b.result.State):
			v.Broke(record.Past, "%s has %+v, for a build of %s that %s", cite(e), line, b.job.User, b.result.State)
		}
	}
	for user, most := range h.mostBuilds(e.End) {
		if counts[user] > most {
			v.Broke(record.Past, "%s lists %d builds of %s, who submitted %d", cite(e), counts[user], user, most)
		}
	}
}

// usage demands all builds only after the faults, since a new leader may take a moment to count the last ones. The
// release before an upgrade need not have kept any.
func (v *Verdict) usage(h *history, before, e record.Event) {
	const rounding = 0.01
	told, least := map[string]record.Usage{}, map[string]int{}
	for _, line := range lines[record.Usage](e) {
		told[line.User] = line
	}
	for _, was := range lines[record.Usage](before) {
		if is := told[was.User]; is.Builds < was.Builds || is.SlotSeconds < was.SlotSeconds-rounding {
			v.Broke(record.Past, "usage fell from %+v in %s to %+v in %s", was, cite(before), is, cite(e))
		}
	}
	for _, b := range h.builds {
		if e.Final && b.result.Ended() && b.submitted.After(h.upgraded) {
			least[b.job.User]++
		}
	}
	for user, most := range h.mostBuilds(e.End) {
		if got := told[user].Builds; got < least[user] || got > most {
			v.Broke(record.Past, "%s counts %d builds of %s; want %d to %d", cite(e), got, user, least[user], most)
		}
	}
}

// flaky goes by the step of a Coin, which passes once for each identity. Only a fetch is flaky too, by its URLs.
func (v *Verdict) flaky(h *history, before, e record.Event) {
	coinIn := func(e record.Event) record.Flaky {
		all := lines[record.Flaky](e)
		if i := slices.IndexFunc(all, func(f record.Flaky) bool { return f.Name == workload.CoinStep }); i >= 0 {
			return all[i]
		}
		return record.Flaky{}
	}
	for _, line := range lines[record.Flaky](e) {
		if line.Name != workload.CoinStep && line.Name != workload.FetchStep {
			v.Broke(record.Past, "%s calls a steady step flaky: %+v", cite(e), line)
		}
	}
	was, is := coinIn(before), coinIn(e)
	if is.Failed < was.Failed || is.Passed < was.Passed {
		v.Broke(record.Past, "the flaky runs fell from %+v in %s to %+v in %s", was, cite(before), is, cite(e))
	}
	if !e.Final {
		return
	}
	late, coins := map[string]bool{}, map[string]bool{}
	for _, b := range h.builds {
		if b.job.Shape != workload.Coin {
			continue
		}
		for _, step := range b.steps() {
			if step.Flaky && step.How == "ran" && b.result.State == record.Succeeded && step.Started.After(h.upgraded) {
				late[step.ID] = true
			}
		}
		coins[b.job.Name()] = true
	}
	if most := len(coins) * h.releases; is.Passed < len(late) || is.Failed < len(late) || is.Passed > most {
		v.Broke(record.Past, "%s has %+v; want %d to %d that passed after a failure", cite(e), is, len(late), most)
	}
}
