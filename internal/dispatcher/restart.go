package dispatcher

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// strandedAfter lets a builder that has the old image reconnect, since a restart repeats a whole build.
const strandedAfter = time.Second

// restartStranded proposes to move the builds that wait in vain for an old image to the current one.
// A build that has all it needs of the old image is left to finish on it.
func (d *Dispatcher) restartStranded(p *pool) {
	if len(p.Work.parked) == 0 || p.Image == p.Platform.Image || d.Fleet.Expected() > 0 {
		return
	}
	current := d.Fleet.Pool(p.Platform.Name, p.Platform.Image)
	if current.Widest == 0 {
		return
	}
	for _, t := range p.Work.parked {
		if t.state != parked || d.now-t.since < strandedAfter || (p.Widest > 0 && t.cpus > current.Widest) {
			continue
		}
		for _, w := range t.waiters {
			if b := w.build; !b.dropped && !b.restarting {
				b.restarting = true
				d.propose(&wire.Fact{Kind: &wire.Fact_BuildRestarted{BuildRestarted: &wire.BuildRestarted{Id: b.id, Platform: p.Platform.Name}}})
			}
		}
	}
}

// Restarted tells of an applied BuildRestarted fact, of which the build's evaluator has been told. The build's
// wants that are parked for another image get an empty answer. image is nil if the fact took no effect.
func (d *Dispatcher) Restarted(buildID string, image *wire.PlatformImage) {
	b := d.builds[buildID]
	if b == nil {
		return
	}
	if b.restarting = false; image == nil {
		return
	}
	stranded := func(t *task) bool {
		return t.state == parked && t.pool.Platform.Name == image.GetPlatform() && t.pool.Image != wire.ToDigest(image.GetImage())
	}
	b.parked, b.inLine.first = slices.DeleteFunc(b.parked, stranded), 0
	b.tasks = slices.DeleteFunc(b.tasks, func(t *task) bool {
		if !stranded(t) {
			return false
		}
		d.answer(b, &step.Answer{ID: t.id})
		b.inLine.waiting--
		t.waiters = slices.DeleteFunc(t.waiters, func(w waiter) bool { return w.build == b })
		if t.needed--; t.needed == 0 {
			d.end(t)
		}
		return true
	})
}
