package fleet

import (
	"cmp"
	"slices"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// CanaryImages returns, for each platform that has builders of a later behaviour than its image, their commonest image.
func (f *Fleet[B, P]) CanaryImages() (images []*wire.PlatformImage) {
	later := slices.DeleteFunc(slices.Clone(f.Staffed), func(p *Pool[B, P]) bool {
		return p.Slots == 0 || step.BehaviourOf(p.Image) <= step.BehaviourOf(p.Platform.Image)
	})
	slices.SortStableFunc(later, func(a, b *Pool[B, P]) int { return cmp.Compare(b.Slots, a.Slots) })
	served := map[*Platform[B, P]]bool{}
	for _, p := range later {
		if !served[p.Platform] {
			served[p.Platform] = true
			images = append(images, &wire.PlatformImage{Platform: p.Platform.Name, Image: p.Image[:]})
		}
	}
	return images
}
