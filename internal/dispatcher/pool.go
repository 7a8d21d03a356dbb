package dispatcher

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/dispatcher/queue"
	"github.com/quarrylabs/quarry/internal/step"
)

// NoBuilderAfter is how long a step may wait for a builder that could run it.
const NoBuilderAfter = 60 * time.Second

// A pool is the working builders of one platform and image, and the steps that wait for them.
type pool struct {
	platform *platform
	image    content.Digest

	members []*builder
	free    queue.Ranking[*builder] // members that can take a step now
	sizes   map[int]int             // the number of members with so many slots
	widest  int
	slots   int

	tasks     int // that have not ended
	queue     queue.Queue[*task, *buildInPool]
	queued    int
	line      line
	parked    []*task // oldest first
	reserving []*builder
	audits    audits
}

func (d *Dispatcher) joinPool(b *builder, p *pool) {
	b.pool, p.members = p, append(p.members, b)
	p.sizes[b.Slots]++
	p.slots += b.Slots
	b.rerank()
	if b.Slots <= p.widest {
		return
	}
	p.widest = b.Slots
	waiting := p.parked
	p.parked = nil
	for _, t := range waiting {
		switch {
		case t.state != parked:
		case t.cpus <= p.widest:
			d.enqueue(t)
		default:
			p.parked = append(p.parked, t)
		}
	}
}

func (d *Dispatcher) leavePool(b *builder) {
	p := b.pool
	if p == nil {
		return
	}
	p.free.Set(b, false)
	b.pool, p.members = nil, slices.DeleteFunc(p.members, func(other *builder) bool { return other == b })
	p.slots -= b.Slots
	if p.sizes[b.Slots]--; p.sizes[b.Slots] == 0 {
		delete(p.sizes, b.Slots)
		p.widest = 0
		for size := range p.sizes {
			p.widest = max(p.widest, size)
		}
	}
	if t := b.reservation.task; t != nil {
		p.release(b)
		if t.state == reserved {
			d.enqueue(t)
		}
	}
}

func (d *Dispatcher) park(t *task) {
	d.setState(t, parked)
	t.since = d.now
	t.pool.parked = append(t.pool.parked, t)
	for _, w := range t.waiters {
		w.build.noteParked(t)
	}
}

// failParked waits one tick more than NoBuilderAfter, since a step is parked at the time of the tick before.
func (d *Dispatcher) failParked(p *pool) {
	for len(p.parked) > 0 && (p.parked[0].state != parked || d.now-p.parked[0].since > NoBuilderAfter) {
		t := p.parked[0]
		p.parked = p.parked[1:]
		if t.state == parked {
			d.conclude(t, step.Answer{Failure: p.whyNoBuilder(t)})
		}
	}
}

func (p *pool) whyNoBuilder(t *task) *step.Failure {
	switch name := p.platform.name; {
	case p.widest > 0:
		return step.Fail(step.NoBuilder, "the step needs %d cpus, and the largest builder of platform %q has %d slots", t.cpus, name, p.widest)
	default:
		return step.Fail(step.NoBuilder, "platform %q has had no working builder for %s", name, NoBuilderAfter)
	}
}

// dropUnused forgets the pools and platforms that nothing refers to, since recipes can name any number.
func (d *Dispatcher) dropUnused() {
	unused := func(p *pool) bool { return p.tasks == 0 && len(p.members) == 0 && p.queue.Empty() }
	for _, p := range d.pools {
		if platform := p.platform; unused(p) {
			platform.pools = slices.DeleteFunc(platform.pools, unused)
			if len(platform.pools) == 0 && platform.builders == 0 && platform.proposed == (content.Digest{}) {
				delete(d.platforms, platform.name)
			}
		}
	}
	d.pools = slices.DeleteFunc(d.pools, unused)
}
