package dispatcher

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/step"
)

// A builder has no image while it reads its system again, and it reads again and again until a reading meets no change.
// Steps that wait for that do not lack a builder. But MaxRestarts does not bound the wait, so it is counted, over all new starts.
const (
	// MaxDelayByFile bounds the part during which one and the same file is the last to have changed, as a log is.
	// It begins anew when one of the build's steps succeeds, or has run for calmRun.
	MaxDelayByFile = 60 * time.Second
	calmRun        = 20 * time.Second
	// MaxDelay bounds the whole, and leaves room for an upgrade, which changes one file after another.
	MaxDelay = 30 * time.Minute
)

// delays is time spent waiting for builders to read their system.
type delays struct {
	total  time.Duration            // MaxDelay fails the build
	byFile map[string]time.Duration // by the file that had changed last; MaxDelayByFile fails the build
}

func (d *delays) charge(file string, waited time.Duration) {
	if d.byFile == nil {
		d.byFile = map[string]time.Duration{}
	}
	d.byFile[file] += waited
}

func (d *delays) add(more delays) {
	d.total += more.total
	for file, waited := range more.byFile {
		d.charge(file, waited)
	}
}

// upTo returns the part of a pool's delays that can have hit one who has waited for so long.
func (d delays) upTo(limit time.Duration) delays {
	part := delays{total: min(d.total, limit)}
	for file, waited := range d.byFile {
		part.charge(file, min(waited, limit))
	}
	return part
}

// exceeded returns the failure of one who had these delays before, and has now waited for p; or nil.
func (d delays) exceeded(p *pool, waited time.Duration) *step.Failure {
	now, file, limit := p.Work.delays, p.Platform.ChangedFile, MaxDelay
	if file != "" && d.byFile[file]+min(now.byFile[file], waited) >= MaxDelayByFile {
		limit = MaxDelayByFile
	} else if d.total+min(now.total, waited) < MaxDelay {
		return nil
	}
	return step.Fail(step.LimitExceeded, "the work has waited %s for builders to read their system, because the system image of platform %q keeps changing; the last change was to %s",
		limit, p.Platform.Name, cmp.Or(p.Platform.LastChange, "a system directory"))
}

// forgetFileDelays is for a run that succeeded or lasted. Whatever keeps changing has left time for that, so only MaxRestarts and MaxDelay bound the builds so far.
func (bd *board) forgetFileDelays(t *task) {
	if t.delays.byFile = nil; !bd.restartedAny { // it may have hundreds of builds
		return
	}
	for b := range t.builds {
		b.delays.byFile = nil
	}
}

// waited returns for how long a parked step has held up b.
func (ep *epoch) waited(b *build, t *task) time.Duration { return ep.now - max(t.since, b.added) }

// awaitRereading counts the time of the parked steps that only a builder which is reading its system could run.
func (rs *restarter) awaitRereading(p *pool, elapsed time.Duration) {
	if len(p.Work.parked) == 0 {
		p.Work.delays = delays{}
		return
	}
	awaits := func(t *task) bool {
		return t.state == parked && p.Platform.Holding(t.need) == nil && p.Platform.Rereading(t.need)
	}
	if !p.Platform.Rereading(fleet.Size{}) || !slices.ContainsFunc(p.Work.parked, awaits) {
		return
	}
	p.Work.delays.total += elapsed
	p.Work.delays.charge(p.Platform.ChangedFile, elapsed)
	for _, t := range p.Work.parked {
		if !awaits(t) {
			continue
		}
		t.excused = rs.now
		if failure := t.delays.exceeded(p, rs.now-t.since); failure != nil {
			rs.conclude(t, step.Answer{Failure: failure})
		}
		for _, w := range slices.Clone(t.waiters()) {
			if b := w.build; !b.dropped && !b.restarting {
				if failure := b.delays.exceeded(p, rs.waited(b, t)); failure != nil {
					rs.withdraw(b, func(t *task) bool { return t.state == parked && t.pool == p }, failure)
				}
			}
		}
	}
}
