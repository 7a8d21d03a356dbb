package dispatcher

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// strandedAfter lets a builder that has the old image reconnect, since a restart repeats a whole build.
	strandedAfter = time.Second
	// tooWideAfter is the same for a move to an image that new builds do not use.
	tooWideAfter = 5 * time.Second
	// MaxRestarts is how often a build may start again on another image, and a step on one builder whose system changed under it.
	MaxRestarts = 32
	// MaxDelayByFile is how long those starts may wait in all for builders to read their system, after changes of one file.
	// On a busy machine few readings end before the next change, so MaxRestarts alone could take half an hour.
	// An upgrade changes one file after another, and so may take longer.
	MaxDelayByFile = 60 * time.Second
)

// delays holds how long each new start has waited for a builder, by the file that had changed last.
type delays map[string][]time.Duration

func (d *delays) add(file string, waited time.Duration) {
	if *d == nil {
		*d = delays{}
	}
	(*d)[file] = append((*d)[file], waited)
}

// exhausted puts a wait that still lasts down to a file only if that has changed more than once.
func (d delays) exhausted(file string, waiting time.Duration) bool {
	for _, waited := range d[file] {
		waiting += waited
	}
	return file != "" && len(d[file]) > 1 && waiting >= MaxDelayByFile
}

// refuge returns the pool on whose image the builds of a parked step should start again, or nil.
func (d *Dispatcher) refuge(t *task) *pool {
	platform, waited := t.pool.Platform, d.now-t.since
	widest := platform.Widest()
	if widest == nil || waited < strandedAfter {
		return nil
	}
	switch current := d.Fleet.Pool(platform.Name, platform.Image); {
	case t.cpus <= current.Widest:
		return current
	case t.cpus <= widest.Widest && waited >= tooWideAfter:
		return widest
	}
	return nil
}

// restartStranded proposes to move the builds that wait in vain for an image to one that a large enough builder has.
// A build that has all it needs of its image is left to finish on it.
func (d *Dispatcher) restartStranded(p *pool) {
	if len(p.Work.parked) == 0 || p.Platform.Slots() == p.Slots || d.Fleet.Expected() > 0 {
		return
	}
	for _, t := range p.Work.parked {
		to := d.refuge(t)
		if t.state != parked || to == nil {
			continue
		}
		for _, w := range slices.Clone(t.waiters) {
			switch b := w.build; {
			case b.dropped || b.restarting:
			case b.restarts[p.Platform.Name] == MaxRestarts:
				d.withdraw(b, func(t *task) bool { return t.state == parked && t.pool == p }, keepsChanging(p))
			default:
				b.restarting, b.stranded = true, d.waited(b, t)
				d.propose(&wire.Fact{Kind: &wire.Fact_BuildRestarted{BuildRestarted: &wire.BuildRestarted{Id: b.id, Platform: p.Platform.Name, Image: slices.Clone(to.Image[:])}}})
			}
		}
	}
}

// waited returns for how long a parked step has held up b.
func (d *Dispatcher) waited(b *build, t *task) time.Duration { return d.now - max(t.since, b.added) }

// failDelayed applies MaxDelayByFile.
func (d *Dispatcher) failDelayed(p *pool) {
	if len(p.Work.parked) == 0 || !p.Platform.Rereading() {
		return
	}
	file, widest := p.Platform.ChangedFile, 0
	if working := p.Platform.Widest(); working != nil {
		widest = working.Widest
	}
	failure := func() *step.Failure {
		return step.Fail(step.LimitExceeded, "new starts of the work have waited %s for builders to read their system, because the system image of platform %q keeps changing; the last change was to %s",
			MaxDelayByFile, p.Platform.Name, p.Platform.LastChange)
	}
	for _, t := range p.Work.parked {
		if t.state != parked || t.cpus <= widest {
			continue
		}
		if t.delays.exhausted(file, d.now-t.since) {
			d.conclude(t, step.Answer{Failure: failure()})
		}
		for _, w := range slices.Clone(t.waiters) {
			if b := w.build; !b.dropped && !b.restarting && b.delays.exhausted(file, d.waited(b, t)) {
				d.withdraw(b, func(t *task) bool { return t.state == parked && t.pool == p }, failure())
			}
		}
	}
}

func keepsChanging(p *pool) *step.Failure {
	return step.Fail(step.LimitExceeded, "the work has started again %d times, because the system image of platform %q keeps changing; the last change was to %s",
		MaxRestarts, p.Platform.Name, cmp.Or(p.Platform.LastChange, "which builders are up"))
}

// imageChanged is for a run that was discarded. The image may come back the same, so that no build starts again.
func (d *Dispatcher) imageChanged(t *task, b *builder) {
	if t.discarded == nil {
		t.discarded = map[*builder]int{}
	}
	if t.discarded[b]++; t.discarded[b] > MaxRestarts && t.pool != nil && len(t.attempts) == 0 {
		d.conclude(t, step.Answer{Failure: keepsChanging(t.pool)})
	} else {
		d.retryIfIdle(t)
	}
}

// Restarted tells of an applied BuildRestarted fact, of which the build's evaluator has been told. The build's
// wants for another image get an empty answer. image is nil if the fact took no effect.
func (d *Dispatcher) Restarted(buildID string, image *wire.PlatformImage) {
	b := d.builds[buildID]
	if b == nil {
		return
	}
	if b.restarting = false; image == nil {
		return
	}
	if b.restarts == nil {
		b.restarts = map[string]int{}
	}
	b.restarts[image.GetPlatform()]++
	b.delays.add(d.Fleet.Pool(image.GetPlatform(), wire.ToDigest(image.GetImage())).Platform.ChangedFile, b.stranded)
	old := func(p *pool) bool {
		return p.Platform.Name == image.GetPlatform() && p.Image != wire.ToDigest(image.GetImage())
	}
	d.withdraw(b, func(t *task) bool { return t.state != ended && old(t.pool) }, nil)
	b.shares = slices.DeleteFunc(b.shares, func(s *share) bool {
		if old(s.Build.pool) {
			s.Close()
		}
		return old(s.Build.pool)
	})
}

// withdraw answers some of one build's wants with a failure or with nothing, and stops the steps that no other needs.
func (d *Dispatcher) withdraw(b *build, chosen func(*task) bool, failure *step.Failure) {
	b.parked, b.started, b.inLine.first = slices.DeleteFunc(b.parked, chosen), slices.DeleteFunc(b.started, chosen), 0
	b.tasks = slices.DeleteFunc(b.tasks, func(t *task) bool {
		if !chosen(t) {
			return false
		}
		answer := &step.Answer{ID: t.id}
		if failure != nil {
			answer.Failure = new(*failure)
			answer.Failure.ID = t.id
		}
		d.answer(b, answer)
		b.inLine.waiting -= count(t.state.waiting())
		b.running -= count(t.state == running)
		t.waiters = slices.DeleteFunc(t.waiters, func(w waiter) bool { return w.build == b })
		if t.needed--; t.needed == 0 && !d.keepForUnheard(t) {
			d.end(t)
		}
		return true
	})
}
