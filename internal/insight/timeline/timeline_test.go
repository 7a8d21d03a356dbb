package timeline

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/quarrylabs/quarry/internal/wire"
)

func TestDivide(t *testing.T) {
	timing := &wire.Timing{Stage: 5, Run: 50, Seal: 3, Store: 4}
	for name, c := range map[string]struct {
		span *wire.Span
		want Phases
	}{
		"plain":                          {&wire.Span{Wanted: 10, Leased: 30, Ended: 100, Timing: timing}, Phases{10, 20, 0, 5, 50, 7, 8}},
		"tried before":                   {&wire.Span{Wanted: 10, Leased: 30, Earlier: 17, Ended: 100, Timing: timing}, Phases{10, 3, 17, 5, 50, 7, 8}},
		"tried before for another build": {&wire.Span{Wanted: 10, Leased: 30, Earlier: 99, Ended: 100, Timing: timing}, Phases{10, 0, 20, 5, 50, 7, 8}},
		"begun for another build":        {&wire.Span{Wanted: 10, Leased: -20, Ended: 50, Timing: timing}, Phases{10, 0, 0, 0, 25, 7, 8}},
		"a fast builder's clock":         {&wire.Span{Wanted: 10, Leased: 30, Ended: 60, Timing: timing}, Phases{10, 20, 0, 5, 25, 0, 0}},
		"running":                        {&wire.Span{Wanted: 10, Leased: 30}, Phases{10, 20, 0, 0, 170, 0, 0}},
		"queued":                         {&wire.Span{Wanted: 10}, Phases{10, 190, 0, 0, 0, 0, 0}},
	} {
		if got := Divide(c.span, 0, 200); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

// Perfetto needs the slices of a thread to nest, whatever the clocks said.
func TestSlicesNest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		moment := func() int64 { return rapid.Int64Range(-20, 100).Draw(t, "time") }
		build := &wire.BuildTimeline{Now: 100}
		for i := range rapid.Int32Range(1, 12).Draw(t, "steps") {
			build.Spans = append(build.Spans, &wire.Span{
				Name: []byte("\xff\""), Builder: rapid.SampledFrom([]string{"a", "b"}).Draw(t, "builder"),
				Wanted: moment(), Leased: moment(), Ended: moment(), Timing: &wire.Timing{Stage: moment(), Run: moment(), Store: moment()},
			})
			build.CriticalPath = append(build.CriticalPath, i)
		}
		if _, total := CriticalPath(build); total.Total() != build.GetNow() {
			t.Fatalf("the phases add up to %d", total.Total())
		}
		var file bytes.Buffer
		var trace struct{ TraceEvents []event }
		if err := WritePerfetto(&file, build); err != nil || json.Unmarshal(file.Bytes(), &trace) != nil {
			t.Fatalf("%v: %s", err, &file)
		}
		slices := slices.DeleteFunc(trace.TraceEvents, func(e event) bool { return e.Type != "X" })
		for i, a := range slices {
			for _, b := range slices[i+1:] {
				after, inside := b.Time >= a.Time+a.Duration, b.Category == "phase" && b.Time >= a.Time && b.Time+b.Duration <= a.Time+a.Duration
				if a.Time < 0 || a.Duration <= 0 || a.Thread == b.Thread && !after && !inside {
					t.Fatalf("%+v overlaps %+v", a, b)
				}
			}
		}
	})
}

func FuzzDecode(f *testing.F) {
	seed, err := Encode(&wire.StoredSpans{Whole: true, Spans: []*wire.Span{{Name: []byte("a"), Id: make([]byte, 32), State: wire.SpanRan, Wanted: 1, Ended: 2}}})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Add([]byte("quarry timeline 2\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		spans, err := Decode(data)
		if err != nil {
			return
		}
		if !bytes.HasPrefix(data, []byte(header)) {
			t.Fatal("another version was accepted")
		}
		encoded, _ := Encode(spans)
		if again, err := Decode(encoded); err != nil || !proto.Equal(again, spans) {
			t.Fatalf("the spans changed: %v", err)
		}
	})
}
