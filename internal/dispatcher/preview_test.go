package dispatcher_test

import (
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestBuildsHearOfALargeRecipeBeforeItIsRecorded(t *testing.T) {
	large := content.Ref{Digest: content.Sum(nil), Size: 40 << 10}
	for output, shown := range map[content.Node]bool{
		{Ref: large, Kind: content.KindRecipe}:                          true,
		{Ref: content.RefOf([]byte("small")), Kind: content.KindRecipe}: false,
		content.File(large, false):                                      false,
	} {
		f, configure := newFarm(t), wants("configure")
		b := f.addBuilder("builder", 1)
		f.submit("a", "u", configure...)
		f.submit("b", "u", configure...)
		report := success(f.take(b), "")
		report.GetSuccess().Outputs = wire.FromOutputs([]content.Entry{{Name: "out", Node: output}})
		f.Receive(b.connection, &wire.BuilderMessage{State: b.state, Reports: []*wire.Report{report}})
		var want []message.Preview
		if preview := (step.Preview{ID: configure[0].ID, Recipe: large}); shown {
			want = []message.Preview{{Build: "a", Preview: preview}, {Build: "b", Preview: preview}}
		}
		if effects := f.Flush(); !slices.Equal(effects.Previews, want) || len(effects.Deliveries) > 0 {
			t.Errorf("for %+v, got %+v and %+v", output, effects.Previews, effects.Deliveries)
		}
	}
}
