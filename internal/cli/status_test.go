package cli

import (
	"strings"
	"testing"
	"text/tabwriter"

	"github.com/quarrylabs/quarry/internal/wire"
)

func TestStatusSaysWhatWorkABuilderTakes(t *testing.T) {
	for problem, want := range map[string]string{
		wire.OtherImage:          "up, takes steps with an image: " + wire.OtherImage,
		"it rests after a fault": "up, takes no work: it rests after a fault",
	} {
		var text strings.Builder
		c := console{table: tabwriter.NewWriter(&text, 0, 0, 1, ' ', 0)}
		c.printStatus(statusJSON{Nodes: []nodeJSON{{Name: "b", Role: "builder", Up: true, Problem: problem}}})
		if err := c.table.Flush(); err != nil || !strings.Contains(text.String(), want) {
			t.Errorf("got %q, %v, want %q", text.String(), err, want)
		}
	}
}
