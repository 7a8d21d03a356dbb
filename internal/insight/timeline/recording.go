// Package timeline says where a build's time went. It records the steps that a
// build waits for, stores that, divides it into phases, and writes it for Perfetto.
//
// Timings are a convenience. They are no part of the trace, and nothing waits for them.
package timeline

import (
	"bytes"
	"errors"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Recording is what one leader has seen of one build. Recording only appends, and
// the work of joining is left to whoever asks. It is safe for concurrent use.
type Recording struct {
	accepted time.Time

	mu        sync.Mutex
	wanted    [][]wanted
	answered  [][]answered
	wants     int
	abandoned bool
}

// wantsUnderLoad is how many steps a Recording keeps when many builds wait for the same cold ones.
const wantsUnderLoad = 1024

type wanted struct {
	id   step.ID
	name string
	at   int64
}

type answered struct {
	id      step.ID
	at      int64
	run     *step.Run
	entry   *step.Entry
	failure *step.Failure
}

// NewRecording returns an empty Recording of a build.
func NewRecording(accepted time.Time) *Recording { return &Recording{accepted: accepted} }

// Offset returns a moment as the times of spans are given. It is never 0, which stands for none.
func (r *Recording) Offset(moment time.Time) int64 {
	if offset := moment.Sub(r.accepted).Microseconds(); offset != 0 {
		return offset
	}
	return 1
}

// Wanted notes that the build has begun to wait for steps. Under load, a large
// Recording gives up and forgets all, which leaves the times of the trace's entries.
func (r *Recording) Wanted(wants []step.Want, now time.Time, loaded bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.wants += len(wants); r.abandoned || loaded && r.wants > wantsUnderLoad {
		r.abandoned, r.wanted, r.answered = true, nil, nil
		return
	}
	batch, at := make([]wanted, len(wants)), r.Offset(now)
	for i, want := range wants {
		batch[i] = wanted{want.ID, want.Name, at}
	}
	r.wanted = append(r.wanted, batch)
}

// Abandoned says whether the Recording has given up.
func (r *Recording) Abandoned() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.abandoned
}

// Answered notes that it has stopped waiting for some.
func (r *Recording) Answered(answers []*step.Answer, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.abandoned {
		return
	}
	batch, at := make([]answered, 0, len(answers)), r.Offset(now)
	for _, answer := range answers {
		if answer.Entry != nil || answer.Failure != nil {
			batch = append(batch, answered{answer.ID, at, answer.Run, answer.Entry, answer.Failure})
		}
	}
	r.answered = append(r.answered, batch)
}

// NameOf returns a step's name as a span has it.
func NameOf(name string) []byte { return []byte(step.Shorten(name, step.MaxLabelBytes)) }

// Spans returns the steps in the order in which they were wanted. running has those that are on builders.
func (r *Recording) Spans(running map[step.ID]*step.Run) (spans []*wire.Span) {
	r.mu.Lock()
	wants, answers := r.wanted, r.answered
	r.mu.Unlock()
	byID := map[step.ID]*wire.Span{}
	for _, batch := range wants {
		for i := range batch {
			if w := &batch[i]; byID[w.id] == nil {
				span := &wire.Span{Name: NameOf(w.name), Id: w.id[:], State: wire.SpanQueued, Wanted: w.at}
				if run := running[w.id]; run != nil {
					span.State = wire.SpanRunning
					r.place(span, run)
				}
				byID[w.id], spans = span, append(spans, span)
			}
		}
	}
	for _, batch := range answers {
		for i := range batch {
			if span := byID[batch[i].id]; span != nil {
				r.conclude(span, &batch[i])
			}
		}
	}
	return spans
}

func (r *Recording) place(span *wire.Span, run *step.Run) {
	span.Builder, span.Attempts = run.Builder, int32(run.Attempts)
	if span.Leased, span.Coarse = span.GetWanted(), run.Leased.IsZero(); !span.GetCoarse() {
		span.Leased = r.Offset(run.Leased)
	}
}

func (r *Recording) conclude(span *wire.Span, answer *answered) {
	if span.State, span.Ended = wire.SpanFailed, answer.at; answer.failure == nil {
		span.State, span.Id, span.Builder = wire.SpanRan, answer.entry.ID[:], answer.entry.Builder
		span.Flaky = answer.entry.FailedRuns > 0 && !answer.entry.Recorded.Before(r.accepted)
	}
	if run := answer.run; run != nil {
		r.place(span, run)
		span.Timing = &wire.Timing{Stage: run.Stage.Microseconds(), Run: run.Run.Microseconds(), Seal: run.Seal.Microseconds(), Store: run.Store.Microseconds()}
	}
	if span.GetCoarse() && answer.failure == nil {
		span.Wanted = r.Offset(answer.entry.Started)
		span.Leased, span.Timing = span.GetWanted(), nil
	}
}

// FromEntry returns the span of a step whose timings are lost.
func (r *Recording) FromEntry(name string, entry *step.Entry) *wire.Span {
	started, recorded := r.Offset(entry.Started), r.Offset(entry.Recorded)
	return &wire.Span{
		Name: NameOf(name), Id: entry.ID[:], State: wire.SpanRan, Builder: entry.Builder,
		Wanted: min(started, recorded), Leased: min(started, recorded), Ended: recorded, Coarse: true,
	}
}

// Stop ends the spans that the build's end cut short.
func Stop(spans []*wire.Span, end int64) {
	for _, span := range spans {
		if span.GetEnded() == 0 {
			span.State, span.Ended = wire.SpanStopped, max(end, span.GetWanted())
		}
	}
}

const header = "quarry timeline 1\n"

// A Key is as much of an id as is stored. Evaluating the build gives the rest, and the name.
type Key [8]byte

// KeyOf returns the start of an id.
func KeyOf(id []byte) (key Key) {
	copy(key[:], id)
	return key
}

// Encode returns the stored form of timings, whose spans it changes.
func Encode(timings *wire.StoredSpans) ([]byte, error) {
	for _, span := range timings.GetSpans() {
		if span.GetState() == wire.SpanRan {
			span.Name, span.Id = nil, span.GetId()[:min(len(span.GetId()), len(Key{}))]
		}
	}
	return proto.MarshalOptions{}.MarshalAppend([]byte(header), timings)
}

// Decode reads what Encode wrote.
func Decode(data []byte) (*wire.StoredSpans, error) {
	var stored wire.StoredSpans
	if body, known := bytes.CutPrefix(data, []byte(header)); !known || proto.Unmarshal(body, &stored) != nil {
		return nil, errors.New("the build's timings are not in a format that this version of Quarry can read")
	}
	return &stored, nil
}
