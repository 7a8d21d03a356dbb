package graph

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/memo/memotest"
	"github.com/quarrylabs/quarry/internal/step"
)

func TestDirectoriesWeighWhatTheyKeep(t *testing.T) {
	for _, shape := range []struct{ count, entries, text int }{{50_000, 1, 1}, {100, 1000, 1}, {50, 50, 4095}} {
		memotest.Check(t, NewMemo(1<<30).directories, shape.count, func(i int) *content.Directory {
			return memotest.Links(i, shape.entries, shape.text)
		})
	}
}

func TestResolutionsWeighWhatTheyKeep(t *testing.T) {
	for _, shape := range []struct{ count, outputs, text int }{{20_000, 2, 20}, {20_000, 3, 1}, {2000, 1, 4095}} {
		m := NewMemo(1 << 30)
		memotest.Weighs(t, func() {
			for i := range shape.count {
				r := m.resolutions.Add(memotest.Key(i), &resolution{id: memotest.Key(i)})
				m.settle(r, &step.Entry{ID: r.id, Outputs: memotest.Links(i, shape.outputs, shape.text).Entries}, 1)
			}
		}, func() int64 { return m.resolutions.Weight() + m.bulky.Weight() })
	}
}

func TestMergesAndSiblingsWeighWhatTheyKeep(t *testing.T) {
	m := NewMemo(1 << 30)
	memotest.Check(t, m.merges, 100, func(i int) *Merge {
		return newMerge(memotest.Key(i), content.Node{}, []*content.Directory{memotest.Links(i, 1000, 1)})
	})
	memotest.Check(t, m.stored, 20_000, func(i int) *Merge { return newMerge(memotest.Key(i), content.Node{}, nil) })
	memotest.Check(t, m.siblings, 100_000, func(int) content.Ref { return content.Ref{} })
}
