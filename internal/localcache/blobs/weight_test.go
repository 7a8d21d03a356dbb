package blobs

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/memo/memotest"
)

func TestPlacesWeighWhatTheyKeep(t *testing.T) {
	packs := make([]pack, 65) // for which a slice has just doubled
	for _, count := range []int{1, len(packs)} {
		memotest.Check(t, newPlaces(), 20_000, func(int) (places []*pack) {
			for i := range count {
				places = including(places, &packs[i])
			}
			return places
		})
	}
}
