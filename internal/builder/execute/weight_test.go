package execute

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/memo/memotest"
	"github.com/quarrylabs/quarry/internal/observe"
)

func TestAnExecutorsMemoriesWeighWhatTheyKeep(t *testing.T) {
	for _, hashes := range []int{0, 100} {
		memotest.Check(t, newVerdicts(), 100_000, func(int) observe.Finding {
			return observe.Finding{Avoid: make([]uint32, hashes)}
		})
	}
	memotest.Check(t, observe.NewDirectives(), 100_000, func(int) observe.Directives { return observe.Directives{} })
	memotest.Check(t, newSamples().known, 8, func(int) []byte { return make([]byte, leastSampleBytes) })
}
