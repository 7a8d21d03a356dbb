package waits

import (
	"fmt"
	"strings"
	"time"
)

// A Cause is what a run waited for.
type Cause int

// The causes. Builder is the file server or the reader of the log, while their process was paused or starved.
// Processor is for a step that Quarry has lowered below the machine's other programs.
const (
	Cache Cause = iota
	Files
	Tracer
	Log
	Builder
	Processor
)

var causeNames = [...]string{
	"the cache", "its files", "its tracer", "its log", "a paused or starved builder", "a processor at the lowest priority",
}

// AddFor is Add for waits whose cause is known.
func (t *Tally) AddFor(cause Cause, spans ...Span) {
	t.Add(spans...)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, span := range spans {
		t.sums[cause] += max(span.Length(), 0)
	}
}

// Has reports whether any wait had that cause.
func (t *Tally) Has(cause Cause) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.sums[cause] > 0
}

// Causes lists them, as in "1.2s for its files, 300ms for its log".
func (t *Tally) Causes() string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var parts []string
	for cause, sum := range t.sums {
		if sum > 0 {
			parts = append(parts, fmt.Sprintf("%v for %s", sum.Round(time.Millisecond), causeNames[cause]))
		}
	}
	return strings.Join(parts, ", ")
}
