// Package waits adds up the time for which Quarry has held a run up, and says when that is too much.
//
// A step may have a time limit of its own and go on after it, so such a wait can change its result. It can wait for a
// read that needs the cache (package views), for the server of its views or of its volume, for its tracer
// (sandbox/holdups.go), and for room in its output pipe (sandbox/backlog.go). See journal/held-up-runs.md.
package waits

import (
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// Limit is the Delay that voids a run. A busy machine holds a step up for nearly as long.
	Limit = time.Second
	// recovery is how many seconds without a wait make up for one with. So a long run outlasts scattered short ones.
	recovery = 8
)

// A Span is the time of one wait.
type Span struct{ From, To Instant }

// Length is not positive for an empty Span.
func (s Span) Length() time.Duration { return s.To - s.From }

// Within returns the part of s that lies in other.
func (s Span) Within(other Span) Span { return Span{max(s.From, other.From), min(s.To, other.To)} }

// Common returns the time that two lists share. The spans of each are in order, and do not overlap.
func Common(a, b []Span) (common []Span) {
	for len(a) > 0 && len(b) > 0 {
		if part := a[0].Within(b[0]); part.Length() > 0 {
			common = append(common, part)
		}
		if a[0].To < b[0].To {
			a = a[1:]
		} else {
			b = b[1:]
		}
	}
	return common
}

// Without returns the time of spans that none of others has. The spans of each are as for Common, or empty.
func Without(spans []Span, others ...Span) []Span {
	var between []Span
	var from Instant
	for _, other := range others {
		if other.Length() > 0 {
			between, from = append(between, Span{from, other.From}), other.To
		}
	}
	return Common(spans, append(between, Span{from, math.MaxInt64}))
}

// A Tally holds the waits of one run. It is safe for concurrent use.
type Tally struct {
	mutex sync.Mutex
	spans []Span // in order, and apart
	sums  [len(causeNames)]time.Duration
}

// Add takes waits in any order. Time that two of them share counts once.
func (t *Tally) Add(spans ...Span) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, span := range spans {
		if span.Length() <= 0 {
			continue
		}
		end := len(t.spans)
		for end > 0 && t.spans[end-1].From > span.To {
			end--
		}
		start := end
		for start > 0 && t.spans[start-1].To >= span.From {
			start--
			span = Span{min(span.From, t.spans[start].From), max(span.To, t.spans[start].To)}
		}
		t.spans = slices.Replace(t.spans, start, end, span)
	}
}

// Spans returns the waits so far.
func (t *Tally) Spans() []Span {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.spans)
}

// Delay returns the furthest that the waits have set the run back at any time.
func (t *Tally) Delay() (most time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var behind time.Duration
	var last Instant
	for _, span := range t.spans {
		behind = max(behind-(span.From-last)/recovery, 0) + span.Length()
		most, last = max(most, behind), span.To
	}
	return most
}
