package fleet

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/dispatcher/queue"
)

// A Pool is the working builders of one platform and image.
type Pool[B, P any] struct {
	Platform *Platform[B, P]
	Image    content.Digest
	Work     P

	Members []*Builder[B, P]
	Free    queue.Ranking[*Builder[B, P]] // members that can take a step now
	Slots   int                           // of all members
	Widest  int                           // the slots of its largest member
	// Elsewhere are its builders in other cells.
	Elsewhere []Group
	// Triable are the stragglers that have had half of their rest.
	Triable []*Builder[B, P]
	// LastResorts are the outliers that stay because some step fits no other builder. They rest, but for such steps.
	LastResorts []*Builder[B, P]

	slowness    float64       // see stragglers.go
	nextMeasure time.Duration // of a member's link, for another cell
	shortage    shortage      // the median of each sign
	overload    time.Duration // for how much longer it counts as Overloaded

	staffed bool         // it is in Fleet.Staffed
	sizes   map[Size]int // the number of members of each
	largest []Size       // those of them that no other holds
}

// Pool returns the pool of a platform and image, which may have no members.
func (f *Fleet[B, P]) Pool(platformName string, image content.Digest) *Pool[B, P] {
	platform := f.platform(platformName)
	for _, p := range platform.Pools {
		if p.Image == image {
			return p
		}
	}
	p := &Pool[B, P]{Platform: platform, Image: image, sizes: map[Size]int{}}
	platform.Pools, f.Pools = append(platform.Pools, p), append(f.Pools, p)
	return p
}

// PoolOf returns the pool of a builder's image, whether it works there or not; or nil while it is not connected.
func (f *Fleet[B, P]) PoolOf(b *Builder[B, P]) *Pool[B, P] {
	if b.platform == nil {
		return nil
	}
	return f.Pool(b.platform.Name, b.image)
}

// reconsiderPool puts a connected builder in its pool if it is fit for work, and else takes it out.
func (f *Fleet[B, P]) reconsiderPool(b *Builder[B, P]) {
	if b.image == (content.Digest{}) || b.problem != "" || b.health.ejected || b.draining || b.leaving || b.absent ||
		b.move.pending {
		f.leavePool(b)
	} else if b.Pool == nil {
		f.joinPool(b, f.Pool(b.platform.Name, b.image))
	}
	f.reconsiderImage(b.platform)
}

func (f *Fleet[B, P]) joinPool(b *Builder[B, P], p *Pool[B, P]) {
	b.Pool, p.Members = p, append(p.Members, b)
	if !p.staffed {
		p.staffed, f.Staffed = true, append(f.Staffed, p)
	}
	p.sizes[b.Size()]++
	p.Slots += b.Slots
	if b.rerank(); p.grow(b.Size()) {
		f.workSource.Widened(p)
	}
}

func (f *Fleet[B, P]) leavePool(b *Builder[B, P]) {
	p := b.Pool
	if p == nil {
		return
	}
	f.setLastResort(b, false)
	p.Free.Set(b, false)
	b.Pool, p.Members = nil, slices.DeleteFunc(p.Members, func(other *Builder[B, P]) bool { return other == b })
	p.Slots -= b.Slots
	if p.sizes[b.Size()]--; p.sizes[b.Size()] == 0 {
		delete(p.sizes, b.Size())
		p.Widest, p.largest = 0, nil
		for size := range p.sizes {
			p.grow(size)
		}
	}
	f.workSource.Left(b, p)
}

// dropUnused forgets the pools and platforms that nothing refers to, since recipes can name any number.
func (f *Fleet[B, P]) dropUnused() {
	unused := func(p *Pool[B, P]) bool { return len(p.Members)+len(p.Elsewhere) == 0 && !f.workSource.InUse(p) }
	for _, p := range f.Pools {
		if platform := p.Platform; unused(p) {
			platform.Pools = slices.DeleteFunc(platform.Pools, unused)
			if len(platform.Pools)+platform.builders+len(platform.elsewhere) == 0 && platform.proposed == (content.Digest{}) {
				delete(f.platforms, platform.Name)
			}
		}
	}
	f.Pools, f.Staffed = slices.DeleteFunc(f.Pools, unused), slices.DeleteFunc(f.Staffed, unused)
}
