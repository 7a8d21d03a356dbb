package placement

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/memo/memotest"
)

func TestPartsWeighWhatTheyKeep(t *testing.T) {
	last := &Builder{bit: maxBits - 1}
	memotest.Check(t, New().parts, 50_000, func(int) *part {
		p := &part{weight: heavyWeight}
		p.heldBy(last)
		return p
	})
}
