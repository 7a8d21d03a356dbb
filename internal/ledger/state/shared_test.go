package state

import (
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestReadersOfALargeRecordShareOneCopy(t *testing.T) {
	s, large := open(t, vfs.NewMem(), "/ledger"), strings.Repeat("x", 1<<20)
	apply(t, s, accepted("a", "ann"), finished("a", step.FailureName(large)))
	builds := make([]*wire.Build, 60)
	var readers sync.WaitGroup
	for i := range builds {
		readers.Go(func() {
			var err error
			if builds[i], err = s.Build("a"); err != nil {
				t.Error(err)
			}
		})
	}
	readers.Wait()
	for i, build := range builds {
		if build != builds[0] || build.GetResult().GetFailure().GetName() != large {
			t.Fatalf("reader %d has a copy of its own, or a wrong one", i)
		}
	}

	apply(t, s, &wire.Fact{Kind: &wire.Fact_BuildTimed{BuildTimed: &wire.BuildTimed{Id: "a", Timeline: &wire.Ref{Size: 1}}}})
	later, err := s.Build("a")
	if must(t, err); later.GetTimeline() == nil || builds[0].GetTimeline() != nil {
		t.Error("a change must show in later readings, and only in those")
	}
}
