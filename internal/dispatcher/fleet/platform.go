package fleet

import (
	"iter"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Platform's new builds use the image that most of its slots have. Builders below the floor count only
// while no other works.
type Platform[B, P any] struct {
	Name  string
	Image content.Digest // as the ledger has it
	// LastChange says where a builder's system last changed. ChangedFile is its path alone, or "".
	LastChange, ChangedFile string
	Pools                   []*Pool[B, P]

	proposed  content.Digest       // the image that this cell last asked the ledger for, or found there
	builders  int                  // connected
	unsettled []*Builder[B, P]     // whose system directories are changing
	elsewhere []Group              // its builders in other cells
	ownChange message.SystemChange // the latest in this cell
}

func (p *Platform[B, P]) noteChange(description, file string) {
	p.LastChange, p.ChangedFile = description, file
	p.ownChange = message.SystemChange{Platform: p.Name, Description: description, File: file}
}

func (f *Fleet[B, P]) platform(name string) *Platform[B, P] {
	p := f.platforms[name]
	if p == nil {
		p = &Platform[B, P]{Name: name}
		f.platforms[name] = p
	}
	return p
}

// Knows reports whether any builder has ever had an image for a platform.
func (f *Fleet[B, P]) Knows(platform string) bool {
	p := f.platforms[platform]
	return p != nil && p.proposed != (content.Digest{})
}

// Known returns the names of all such platforms, in no order.
func (f *Fleet[B, P]) Known() iter.Seq[string] {
	return func(yield func(string) bool) {
		for name := range f.platforms {
			if f.Knows(name) && !yield(name) {
				return
			}
		}
	}
}

// Slots returns those of its working builders, whatever their images.
func (p *Platform[B, P]) Slots() (total int) {
	for _, pool := range p.Pools {
		total += pool.FarmSlots()
	}
	return total
}

func (f *Fleet[B, P]) reconsiderImage(p *Platform[B, P]) {
	if f.imagesRevision++; !slices.Contains(f.imageStale, p) {
		f.imageStale = append(f.imageStale, p)
	}
}

// PublishImages proposes a new image for each platform whose builders have moved on. Only the first cell does that.
// The others note that one is due. The roll call must have ended in all cells: the first builders back are no sample.
func (f *Fleet[B, P]) PublishImages() {
	for _, p := range f.imageStale {
		incumbent := p.proposed
		if f.cell > 0 {
			incumbent = p.Image
		}
		best := f.Pool(p.Name, incumbent)
		for _, pool := range p.Pools {
			if f.outranks(pool, best) {
				best = pool
			}
		}
		if best.Image != p.proposed {
			p.proposed = best.Image
			f.imagesRevision++
			if image := (&wire.PlatformImage{Platform: p.Name, Image: best.Image[:]}); f.cell == 0 {
				f.workSource.Propose(&wire.Fact{Kind: &wire.Fact_PlatformImage{PlatformImage: image}})
			}
		}
	}
	f.imageStale = f.imageStale[:0]
}

func (f *Fleet[B, P]) outranks(p, other *Pool[B, P]) bool {
	slots, others := p.FarmSlots(), other.FarmSlots()
	if outdated := f.floor.Outdates(p.Image); min(slots, others) > 0 && outdated != f.floor.Outdates(other.Image) {
		return !outdated
	}
	return slots > others
}

// SetFloor tells of the ledger's floor.
func (f *Fleet[B, P]) SetFloor(floor step.Floor) {
	f.floor = floor
	for _, p := range f.Pools {
		f.reconsiderImage(p.Platform)
	}
}

// ImageRecorded tells of an applied PlatformImage fact.
func (f *Fleet[B, P]) ImageRecorded(image *wire.PlatformImage) {
	p := f.platform(image.GetPlatform())
	if p.Image = wire.ToDigest(image.GetImage()); f.cell > 0 {
		p.proposed = p.Image
		f.reconsiderImage(p)
	}
	f.imagesRevision++
}

// ImagesRevision changes whenever ImagesSettled or CanaryImages may have, unless that was by the passing of time.
func (f *Fleet[B, P]) ImagesRevision() uint64 { return f.imagesRevision }

// settleWithin is how long a builder that is reading its system may hold up new builds. A build that
// came sooner would be tied to the old image and start again, but a system that keeps changing must not stop all builds.
const settleWithin = 20 * time.Second

// ImagesSettled is false while a build that was accepted now would be tied to
// an image that is about to go.
func (f *Fleet[B, P]) ImagesSettled() bool {
	for _, p := range f.platforms {
		unsettled := 0
		for _, b := range p.unsettled {
			if f.now-b.changed < settleWithin {
				unsettled += b.Slots
			}
		}
		for i := range p.elsewhere {
			if g := &p.elsewhere[i]; g.Unsettling {
				unsettled += g.Slots * g.Count
			}
		}
		if p.Image != p.proposed || unsettled > p.Slots() {
			return false
		}
	}
	return true
}
