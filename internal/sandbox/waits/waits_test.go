package waits

import (
	"testing"
	"time"
)

func TestWaitsAddUpUnlessTheyAreFarApart(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		spans []Span
		want  time.Duration
	}{
		"none":         {[]Span{{5 * ms, 2 * ms}}, 0},
		"in a row":     {[]Span{{0, 400 * ms}, {400 * ms, 800 * ms}, {880 * ms, 1280 * ms}}, 1190 * ms},
		"at once":      {[]Span{{100 * ms, 500 * ms}, {0, 200 * ms}, {150 * ms, 300 * ms}}, 500 * ms},
		"out of order": {[]Span{{900 * ms, time.Second}, {0, 100 * ms}, {400 * ms, 500 * ms}, {50 * ms, 950 * ms}}, Limit},
		"far apart":    {[]Span{{0, 600 * ms}, {time.Minute, time.Minute + 500*ms}}, 600 * ms},
	} {
		var tally Tally
		if tally.Add(c.spans...); tally.Delay() != c.want {
			t.Errorf("%s: got %v of %v, want %v", name, tally.Delay(), tally.Spans(), c.want)
		}
	}
}
