package cache

import (
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
)

func TestReadsTakeFewRoundTripsWithinTheirBytes(t *testing.T) {
	for _, c := range []struct{ blobs, size, batches int }{
		{1000, 10, 2}, {20_000, 10, parallelBatches}, {40_000, 10, 10}, {40_000, 4096, 40},
	} {
		refs := slices.Repeat([]content.Ref{{Size: int64(c.size)}}, c.blobs)
		if batches := cutReads(refs); len(batches) != c.batches || !slices.Equal(slices.Concat(batches...), refs) {
			t.Errorf("%+v: got %d batches", c, len(batches))
		}
	}
}
