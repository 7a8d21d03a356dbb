package fleet

import (
	"cmp"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// CanaryImages returns, for each platform that has builders of a later behaviour than its image, their commonest image.
func (f *Fleet[B, P]) CanaryImages() (images []*wire.PlatformImage) {
	later := slices.DeleteFunc(slices.Clone(f.Pools), func(p *Pool[B, P]) bool {
		return p.FarmSlots() == 0 || step.BehaviourOf(p.Image) <= step.BehaviourOf(p.Platform.Image)
	})
	slices.SortStableFunc(later, func(a, b *Pool[B, P]) int { return cmp.Compare(b.FarmSlots(), a.FarmSlots()) })
	served := map[*Platform[B, P]]bool{}
	for _, p := range later {
		if !served[p.Platform] {
			served[p.Platform] = true
			images = append(images, &wire.PlatformImage{Platform: p.Platform.Name, Image: p.Image[:]})
		}
	}
	if images == nil {
		return f.awaitedImages()
	}
	return images
}

// awaitedImages stand in for those of this release while no platform has one. No builder has them, so a canary moves
// to the first new builder that comes.
func (f *Fleet[B, P]) awaitedImages() (images []*wire.PlatformImage) {
	for _, name := range slices.Sorted(f.Known()) {
		if step.BehaviourOf(f.platforms[name].proposed) >= step.Behaviour {
			return nil
		}
		images = append(images, &wire.PlatformImage{Platform: name, Image: awaited[:]})
	}
	return images
}

var awaited = step.StampImage(content.Digest{})

// IsLeftBehind reports whether p's image is awaited, and the first new builders have come to other platforms only.
func (f *Fleet[B, P]) IsLeftBehind(p *Pool[B, P]) bool {
	isNew := func(p *Pool[B, P]) bool { return p.FarmSlots() > 0 && step.BehaviourOf(p.Image) >= step.Behaviour }
	return p.Image == awaited && slices.ContainsFunc(f.Pools, isNew) && !slices.ContainsFunc(p.Platform.Pools, isNew)
}
