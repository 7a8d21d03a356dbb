package dispatcher

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A platform's new builds use the image that most of its slots have.
type platform struct {
	name               string
	pools              []*pool
	recorded, proposed content.Digest
	builders           int        // connected
	unsettled          []*builder // whose system directories are changing
}

func (d *Dispatcher) platform(name string) *platform {
	p := d.platforms[name]
	if p == nil {
		p = &platform{name: name}
		d.platforms[name] = p
	}
	return p
}

func (p *platform) slots() (total int) {
	for _, pool := range p.pools {
		total += pool.slots
	}
	return total
}

func (d *Dispatcher) reconsiderImage(p *platform) {
	if !slices.Contains(d.imageStale, p) {
		d.imageStale = append(d.imageStale, p)
	}
}

func (d *Dispatcher) publishImages() {
	if d.takeover.holding() {
		return // the first builders back are no sample
	}
	for _, p := range d.imageStale {
		best := d.pool(p.name, p.proposed)
		for _, pool := range p.pools {
			if pool.slots > best.slots {
				best = pool
			}
		}
		if best.image != p.proposed {
			p.proposed = best.image
			d.propose(&wire.Fact{Kind: &wire.Fact_PlatformImage{PlatformImage: &wire.PlatformImage{Platform: p.name, Image: best.image[:]}}})
		}
	}
	d.imageStale = d.imageStale[:0]
}

// ImageRecorded tells of an applied PlatformImage fact.
func (d *Dispatcher) ImageRecorded(image *wire.PlatformImage) {
	d.platform(image.GetPlatform()).recorded = wire.ToDigest(image.GetImage())
}

// settleWithin is how long a builder that is reading its system may hold up new builds.
const settleWithin = 20 * time.Second

// ImagesSettled is false while a build that was accepted now would be tied to
// an image that is about to go.
func (d *Dispatcher) ImagesSettled() bool {
	for _, p := range d.platforms {
		unsettled := 0
		for _, b := range p.unsettled {
			if d.now-b.changed < settleWithin {
				unsettled += b.Slots
			}
		}
		if p.recorded != p.proposed || unsettled > p.slots() {
			return false
		}
	}
	return true
}
