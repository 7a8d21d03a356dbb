package cli

import (
	"fmt"
	"os"
	"testing"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

func BenchmarkTheEventsOfARebuild(b *testing.B) {
	var events []*wire.StepEvent
	for _, state := range []string{wire.SpanRunning, wire.SpanRan} {
		for i := range 40_000 {
			name := fmt.Appendf(nil, "editor/mod34/unit%d.c.o", i)
			id := content.Sum(name)
			events = append(events, &wire.StepEvent{Name: name, Id: id[:], Entry: id[:], State: state, Builder: "builder-442"})
		}
	}
	for b.Loop() {
		file, err := os.Create(b.TempDir() + "/events")
		if err != nil {
			b.Fatal(err)
		}
		log := &eventLog{file: file}
		log.follow("58621ecafbeb7e125bfe829e")
		for _, event := range events {
			log.hear(b.Context(), nil, event)
		}
		log.end(b.Context(), nil, &client.Result{EventsComplete: true})
		if err := log.close(); err != nil {
			b.Fatal(err)
		}
	}
}
