package client

import (
	"strings"
	"testing"
	"time"
)

func TestStaleUploadsAreRepeatedOnlyWhileThatCanHelp(t *testing.T) {
	for name, c := range map[string]struct {
		sent    int // by each repeat, after 500 by the first upload
		took    time.Duration
		repeats int
		message string
	}{
		"all was collected":       {450, 40 * time.Second, 1, "longer retention time"},
		"stamping alone is slow":  {0, 40 * time.Second, staleRepeats, "stale"},
		"a node keeps restarting": {500, time.Second, 61, "stale"},
	} {
		var past staleness
		err, repeats := past.note(500, time.Hour, 0, "stale"), 0
		for ; err == nil && repeats < 1000; repeats++ {
			err = past.note(c.sent, c.took, 0, "stale")
		}
		if repeats != c.repeats || err == nil || !strings.Contains(err.Error(), c.message) {
			t.Errorf("%s: after %d repeats: %v", name, repeats, err)
		}
	}
}
