package audit

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
)

const (
	// Over any shareWindow, users who have enough steps waiting hold the same within a tenth.
	shareWindow = 10 * time.Second
	// starvedAfter is how long a user waits without a slot before others' steps are stopped.
	starvedAfter = 30 * time.Second
	// relievedWithin is ample for that to be noticed, and for the user's step to be seen.
	relievedWithin = 10 * time.Second
)

// held returns the mean number of slots that each user's steps held.
func (p *episode) held(from, to time.Time) map[string]float64 {
	slots := map[string]float64{}
	for _, run := range p.runs {
		if overlap := min(run.Took(), to.Sub(from), run.End.Sub(from), to.Sub(run.Start)); overlap > 0 {
			slots[p.job(run).User] += overlap.Seconds() / to.Sub(from).Seconds()
		}
	}
	return slots
}

// contenders returns the users who had steps in line for every slot throughout a span. It is nil unless all that were
// at work then had, at one priority, and since before the runs of that span began.
func (p *episode) contenders(from, to time.Time) (users []string) {
	var priority string
	for name, b := range p.builds {
		if b.submitted.After(to) || b.end.End.Before(from) {
			continue
		}
		waiting := b.job.Revision
		for _, run := range p.runs {
			if run.Args[0] == name && run.Start.Before(to) {
				waiting--
			}
		}
		settled := b.answers[0].End.Add(inLineWithin + time.Duration(b.job.Seconds)*time.Second)
		if waiting < p.Slots || settled.After(from) || users != nil && b.job.Priority != priority {
			return nil
		}
		users, priority = append(users, b.job.User), b.job.Priority
	}
	slices.Sort(users)
	return slices.Compact(users)
}

// shares checks a window from each second on, across all cells.
func (v *Verdict) shares(p *episode) {
	for from := p.Start; from.Add(shareWindow).Before(p.End); from = from.Add(time.Second) {
		users := p.contenders(from, from.Add(shareWindow))
		if len(users) < 2 {
			continue
		}
		held, fair := p.held(from, from.Add(shareWindow)), 0.0
		for _, user := range users {
			fair += held[user] / float64(len(users))
		}
		v.Windows++
		if slices.ContainsFunc(users, func(user string) bool { return math.Abs(held[user]-fair) > fair/10 }) {
			v.Broke(record.Scheduling, "in the %s from %s, a fair share is %.2f slots, and the users held %.2f",
				shareWindow, from.UTC().Format(time.TimeOnly), fair, slices.Collect(maps.Values(held)))
			return
		}
	}
}

// firstRun returns when a build got its first slot, or else when it ended.
func (p *episode) firstRun(b *build) time.Time {
	if at := slices.IndexFunc(p.runs, func(run record.Event) bool { return run.Args[0] == b.job.Name() }); at >= 0 {
		return p.runs[at].Start
	}
	return b.end.End
}

// relief checks that a user without a slot did not go on waiting, while one of the same priority held several.
func (v *Verdict) relief(p *episode, b *build) {
	from := b.answers[0].End
	to := from.Add(starvedAfter + relievedWithin)
	if p.firstRun(b).Before(to) || p.held(from, to)[b.job.User] > 0 {
		return
	}
	kept := map[string]int{}
	for _, run := range p.runs {
		if job := p.job(run); job.Priority == b.job.Priority && run.Start.Before(from) && run.End.After(to) {
			if kept[job.User]++; kept[job.User] == p.Slots/2+1 && kept[job.User] > 1 {
				v.Broke(record.Scheduling, "build %s had no slot for %s, while %s kept most", b.id, to.Sub(from), job.User)
			}
		}
	}
}

// stopsForShares counts the runs of a step, but for the last, that ended as another user was relieved. A run is last
// seen a little before it is stopped.
func (p *episode) stopsForShares(runs []record.Event) (stops int) {
	for _, run := range runs[:len(runs)-1] {
		for _, b := range p.builds {
			if b.job.User != p.job(run).User && run.End.Before(b.end.End) &&
				run.End.Add(inLineWithin).After(b.submitted.Add(starvedAfter)) &&
				p.firstRun(b).Sub(b.submitted) >= starvedAfter {
				stops++
				break
			}
		}
	}
	return min(stops, mostStops)
}
