package timeline_test

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/step"
)

func TestOnlyALargeRecordingGivesUpUnderLoad(t *testing.T) {
	for _, c := range []struct {
		steps, kept int
		loaded      bool
	}{{5000, 5000, false}, {100, 100, true}, {5000, 0, true}} {
		now := time.Now()
		recording := timeline.NewRecording(now)
		for i := range c.steps {
			recording.Wanted([]step.Want{{Task: &step.Task{ID: content.Digest{byte(i), byte(i >> 8)}}}}, now, c.loaded)
		}
		if kept := len(recording.Spans(nil)); kept != c.kept {
			t.Errorf("%+v: kept %d", c, kept)
		}
	}
}
