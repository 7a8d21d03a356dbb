package toolchain_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/fakerepo/toolchain"
)

func TestAnArtifactOfOddSizeCompressesAsRealOutputsDo(t *testing.T) {
	const size = 125_000
	left := func(size int) float64 { return float64(len(chunk.Pack(toolchain.Artifact(1, size)))) / float64(size) }
	if even, odd := left(size), left(size+1); even != 1 || odd < 0.18 || odd > 0.31 {
		t.Errorf("packing leaves %.2f of noise, and %.2f of the other kind", even, odd)
	}
}
