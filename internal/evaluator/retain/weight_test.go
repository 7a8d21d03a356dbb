package retain

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/memo/memotest"
)

func TestMemosWeighWhatTheyKeep(t *testing.T) {
	memotest.Check(t, NewMemo(8<<20, nil).retained, 200_000, func(int) uint64 { return 1 })
}
