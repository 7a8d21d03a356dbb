package staging

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/memo/memotest"
)

func TestModelsWeighWhatTheyKeep(t *testing.T) {
	memotest.Check(t, newModels(), 100_000, func(int) []byte { return make([]byte, 1) })
}
