package timeline_test

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestOnlyALargeRecordingTurnsThinUnderLoad(t *testing.T) {
	for _, c := range []struct {
		steps, kept int
		loaded      bool
	}{{5000, 5000, false}, {100, 100, true}, {5000, 0, true}} {
		now := time.Now()
		recording := timeline.NewRecording(now)
		for i := range c.steps {
			recording.Wanted([]step.Want{{Task: &step.Task{ID: content.Digest{byte(i), byte(i >> 8)}}}}, now, c.loaded)
		}
		if kept := len(recording.ToStore(nil, false)); kept != c.kept {
			t.Errorf("%+v: kept %d", c, kept)
		}
	}
}

func TestAThinRecordingKeepsTheTimingsOfItsLikelyCriticalPath(t *testing.T) {
	const steps, generator = 10_000, 5000
	start := time.Now()
	at := func(i int) time.Time { return start.Add(time.Duration(1+i) * time.Microsecond) }
	id := func(i int) step.ID { return content.Digest{byte(i), byte(i >> 8)} }
	recording := timeline.NewRecording(start)
	for i := range steps {
		recording.Wanted([]step.Want{{Task: &step.Task{ID: id(i)}}}, at(i), true)
	}
	for i := steps - 1; i >= 0; i-- {
		run := &step.Run{Leased: at(steps), Run: time.Second}
		entry := &step.Entry{ID: id(i), Outputs: make([]content.Entry, 1)}
		if i == generator {
			entry.Outputs[0].Kind = content.KindRecipe
		}
		recording.Answered([]*step.Answer{{ID: id(i), Entry: entry, Run: run}}, at(2*steps-i))
	}
	spans := map[step.ID]*wire.Span{}
	for _, span := range recording.ToStore(nil, false) {
		spans[wire.ToDigest(span.GetId())] = span
	}
	for _, i := range []int{0, 2000, generator, steps - 1} {
		if s := spans[id(i)]; s.GetWanted() != int64(1+i) || s.GetEnded() != int64(1+2*steps-i) || s.GetTiming() == nil {
			t.Errorf("step %d has %v", i, s)
		}
	}
	if events, _ := recording.Follow().Next(); len(events) != steps {
		t.Errorf("it gives %d events", len(events))
	}
	if len(spans) > steps/4 {
		t.Errorf("it has %d spans", len(spans))
	}
}
