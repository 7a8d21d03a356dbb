package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo/oracle"
	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestAHopIsDividedIntoItsPhases(t *testing.T) {
	build := &wire.BuildTimeline{Build: &wire.BuildSummary{Accepted: 5000}, Spans: []*wire.Span{
		{Name: []byte("archive"), Ended: 100, Coarse: true},
		{Name: []byte("link"), Wanted: 101, Leased: 103, Ended: 1136,
			Timing: &wire.Timing{Stage: 3, Run: 1004, Seal: 5, Store: 6}},
	}}
	link := hop{Link: oracle.Link{Step: &plan.Step{Name: "link", Duration: time.Millisecond}}}
	link.proposed = time.UnixMicro(6128)
	archive := hop{Link: oracle.Link{Step: &plan.Step{Name: "archive"}}}
	phases, known := phasesOf(link, "archive", build)
	if !known || fmt.Sprint(phases) != "[1µs 2µs 3µs 4µs 5µs 6µs 7µs 8µs]" {
		t.Errorf("got %v, %v", phases, known)
	}
	if _, known := phasesOf(link, "compile", build); known {
		t.Error("a hop has phases, though the end of the one before it is not known")
	}
	if _, known := phasesOf(archive, "", build); known {
		t.Error("a hop has phases, though its timings were lost")
	}
}
