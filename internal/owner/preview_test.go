package owner_test

import (
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
)

func TestAPreviewPassesToTheShard(t *testing.T) {
	m, preview := newMiddle(), step.Preview{ID: content.Sum(nil), Recipe: content.Empty}
	previews := []message.Preview{{Build: "build", Preview: preview}, {Build: "unknown"}}
	m.HearCell(m.cell, &message.Answers{Previews: previews})
	m.Flush()
	got := m.orders[len(m.orders)-1].Previews
	if !slices.Equal(got, []shard.Preview{{Build: handle, Preview: preview}}) {
		t.Errorf("got %+v", got)
	}
}
