package sandbox

import (
	"maps"

	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// idleSpans finds times through which all of a step's threads stayed in one sleep, of a kind that no file causes.
type idleSpans struct {
	sleeps map[string]int64 // of each thread at the last look, or empty
	since  waits.Instant
	times  waits.Tally
}

func (s *idleSpans) look(root string) {
	began, sleeps := waits.Now(), map[string]int64{}
	for t := range threadsIn(root) {
		if t.state != 'S' && t.state != 'Z' {
			s.sleeps = nil
			return
		}
		sleeps[t.dir] = t.sleeps
	}
	if len(sleeps) > 0 && maps.Equal(sleeps, s.sleeps) {
		s.times.Add(waits.Span{From: s.since, To: began})
	} else {
		s.sleeps, s.since = sleeps, waits.Now()
	}
}
