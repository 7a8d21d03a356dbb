package audit

import (
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

const (
	mostStops = 2
	// inLineWithin is ample for an accepted build's steps to take their turn.
	inLineWithin = 3 * time.Second
)

// An episode is a time in which no fault could cost a run, and no earlier entry could save one. The processes of its
// Timed jobs were watched.
type episode struct {
	record.Event
	builds   map[string]*build // the Timed ones, by their jobs' names
	others   map[string]bool   // the identities of the other builds' steps
	runs     []record.Event
	steps    map[[2]string][]record.Event // the runs of each, in order
	starving []record.Event
	voids    []record.Event
}

func (h *history) episode(count record.Event) *episode {
	p := &episode{Event: count, builds: map[string]*build{}, steps: map[[2]string][]record.Event{}}
	p.others = map[string]bool{}
	within := func(t time.Time) bool { return !t.Before(count.Start) && !t.After(count.End) }
	for _, b := range h.builds {
		if within(b.submitted) && b.job.Shape == workload.Timed {
			p.builds[b.job.Name()] = b
		} else if within(b.submitted) {
			for _, step := range b.steps() {
				p.others[step.ID] = true
			}
		}
	}
	for _, e := range h.events {
		if e.Op == record.OpRun && p.builds[e.Args[0]] != nil {
			p.runs = append(p.runs, e)
		} else if e.Op == record.OpVoid && within(e.Start) {
			p.voids = append(p.voids, e)
		} else if e.Op == record.OpFault && within(e.Start) &&
			(e.Args[0] == record.Starving || e.Args[0] == record.Choking) {
			p.starving = append(p.starving, e)
		}
	}
	slices.SortFunc(p.runs, func(a, b record.Event) int { return a.Start.Compare(b.Start) })
	for _, run := range p.runs {
		p.steps[[2]string(run.Args)] = append(p.steps[[2]string(run.Args)], run)
	}
	return p
}

func (p *episode) job(run record.Event) workload.Job { return p.builds[run.Args[0]].job }

func (v *Verdict) episodes(h *history) {
	for _, e := range h.events {
		if e.Op == record.OpCount {
			p := h.episode(e)
			v.extraRuns(p)
			v.memory(p)
			v.shares(p)
			for b := range maps.Values(p.builds) {
				v.turn(p, b)
				v.relief(p, b)
			}
		}
	}
}

// extraRuns checks that a step runs once, but for its runs that were held up, two stops of a batch step or of one
// beyond a share, and one backup of an overdue one. The builders' count also covers runs that were too short to see.
func (v *Verdict) extraRuns(p *episode) {
	least, void, spare := len(p.others), 0, 0
	for _, b := range p.builds {
		least += b.job.Revision
	}
	for name, runs := range p.steps {
		extra, held := 0, p.heldUp(p.builds[name[0]], name[1])
		void += held
		if p.job(runs[0]).Priority == "batch" {
			extra, v.Stops = mostStops, v.Stops+len(runs)-1
		} else if stops := p.stopsForShares(runs); stops > 0 {
			extra, v.Stops = stops, v.Stops+stops
		} else if p.mayHaveBackup(runs) {
			extra, v.Backups = 1, v.Backups+1
		}
		if spare += extra; len(runs) > 1+held+extra {
			v.Broke(record.RunsOnce, "%v ran %d times, first as %s and last as %s",
				name, len(runs), cite(runs[0]), cite(runs[len(runs)-1]))
		}
	}
	if v.HeldUp += void; p.Runs < least+void || p.Runs > least+void+spare {
		v.Broke(record.RunsOnce, "%s: %d steps had %d runs, of which %d were held up, and only %d more have a reason",
			cite(p.Event), least, p.Runs, void, spare)
	}
	if least -= len(p.others); 2*len(p.steps) < least {
		v.Broke(record.RunsOnce, "%d of %d steps were seen, so the record proves nothing", len(p.steps), least)
	}
}

// starvedAlone returns the builder that was starved during a build while others were not, or "".
func (p *episode) starvedAlone(b *build) string {
	for _, e := range p.starving {
		if e.Subject != "all" && e.Start.Before(b.end.End) && e.End.After(b.submitted) {
			return e.Args[1]
		}
	}
	return ""
}

// mayHaveBackup reports whether a run began elsewhere once the step had taken twice its usual time. A starved
// builder may be slow even to start its run, and the step's time then counts from its build's. While all builders
// are starved, no step is slower than its likes.
func (p *episode) mayHaveBackup(runs []record.Event) bool {
	b := p.builds[runs[0].Args[0]]
	slow, since := runs[0].Site, runs[0].Start
	if starved := p.starvedAlone(b); starved != "" {
		slow, since = starved, b.submitted
	} else if len(p.starving) > 0 {
		return false
	}
	elsewhere := slices.DeleteFunc(slices.Clone(runs), func(run record.Event) bool { return run.Site == slow })
	return len(elsewhere) == 1 && elsewhere[0].Start.Sub(since) > 2*time.Duration(b.job.Seconds)*time.Second
}

// memory checks that the steps which run together on a builder have asked for no more than it has.
func (v *Verdict) memory(p *episode) {
	for _, run := range p.runs {
		asked := 0
		for _, other := range p.runs {
			if other.Site == run.Site && !other.Start.After(run.Start) && other.End.After(run.Start) {
				asked += p.job(other).Mebibytes
			}
		}
		if asked > workload.BuilderMebibytes {
			v.Broke(record.Scheduling, "with %s, the steps there ask for %d MiB", cite(run), asked)
		}
	}
}

// turn checks what happened while a build waited for its first slot. If no other of its priority held one, the next was
// its own. And batch steps that had a stop left ran on through that wait only within their tenth.
func (v *Verdict) turn(p *episode, b *build) {
	at := slices.IndexFunc(p.runs, func(run record.Event) bool { return run.Args[0] == b.job.Name() })
	if at < 0 {
		return
	}
	from, to := b.answers[0].End.Add(inLineWithin), p.runs[at].Start
	ahead, unstopped := 0, 0
	for _, run := range p.runs[:at] {
		priority := p.job(run).Priority
		if run.End.Before(from) || to.Before(from) {
			continue
		} else if priority == b.job.Priority {
			return
		}
		if all := p.steps[[2]string(run.Args)]; run.Start.After(from) {
			ahead++
		} else if priority == "batch" && run.Start.Equal(all[len(all)-1].Start) {
			unstopped++
		}
	}
	if ahead > p.Slots {
		v.Broke(record.Scheduling, "build %s had no slot, while %d steps of other priorities started", b.id, ahead)
	}
	stoppers := 0 // a run may be stopped before it is seen
	for _, other := range p.builds {
		if other.job.Priority != "batch" && other.submitted.Before(b.submitted) {
			stoppers++
		}
	}
	if stoppers < mostStops && unstopped > max(p.Slots/10, 1, p.Slots-b.job.Revision) {
		v.Broke(record.Scheduling, "build %s had no slot, and %d batch steps were not stopped", b.id, unstopped)
	}
}
