package state

import (
	"runtime"
	"testing"

	"github.com/quarrylabs/quarry/internal/memo/memotest"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestTheHotSetKeepsToItsMemory(t *testing.T) {
	const limit = 8 << 20
	for _, shape := range []struct{ count, outputs, text int }{{100_000, 1, 1}, {200, 1000, 1}, {10_000, 1, 4095}} {
		s := New(nil)
		s.LimitHot(limit)
		before := testkit.LiveBytes()
		for i := range shape.count {
			outputs := memotest.Links(i, shape.outputs, shape.text).Entries
			s.hot.add(s.hot.epoch.Load(), &step.Entry{ID: memotest.Key(i), Outputs: outputs})
		}
		if grown := testkit.LiveBytes() - before; grown > limit {
			t.Errorf("with entries of the shape %v, it keeps %d MiB", shape, grown>>20)
		}
		runtime.KeepAlive(s)
	}
}
