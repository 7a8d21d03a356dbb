// Package timeline says where a build's time went. It records the steps that a
// build waits for, stores that, divides it into phases, and writes it for Perfetto.
//
// Timings are a convenience. They are no part of the trace, and nothing waits for them.
package timeline

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Recording is what one owner has seen of one build. Recording only appends, and
// the work of joining is left to whoever asks. It is safe for concurrent use.
type Recording struct {
	// ExcusesReruns says that the build's reruns are for lost bytes. It forgives their failures if those come back.
	ExcusesReruns bool

	accepted time.Time
	feed     feed

	mu               sync.Mutex
	wanted           []wanted
	answered         []answered
	started          [][]*step.Start
	ran              []step.Ran
	elsewhere        []step.Ran       // see RanElsewhere; until the feed takes them
	excusable        map[step.ID]bool // those reruns
	wants, inherited int
	thin, succeeded  bool
	followed         bool // it has had a Follower
	rested           bool // the build has asked for all that it was waiting for when it came to this owner
}

// Hundreds of builds may wait for the same 40,000 steps. Each takes only two pointers for a step, but its spans
// would take long to make and to store. So under load, a Recording of more than wantsUnderLoad turns thin.
// It stores only the failures, and what is likely to be on the critical path: the generators,
// the first steps to end, and the last.
//
// Under any load, that goes for the steps that a build has inherited, once they are more than manyInherited. The build
// that began them has their spans.
const wantsUnderLoad, manyInherited, thinFirst, thinLast = 1024, 4096, 64, 2048

type wanted struct {
	at        int64
	steps     []*step.Label
	inherited bool
	opening   bool // an earlier owner, if the build had one, may have had these wants
}

type answered struct {
	at      int64
	answers []*step.Answer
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

// Wanted notes that the build has begun to wait for steps.
func (r *Recording) Wanted(wants []step.Want, now time.Time, loaded bool) {
	if len(wants) == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.wants += len(wants)
	r.thin = r.thin || loaded && r.wants > wantsUnderLoad
	batch := wanted{at: r.Offset(now), steps: make([]*step.Label, len(wants)), opening: !r.rested}
	for i, want := range wants {
		if batch.steps[i] = want.Label(); want.Rerun && r.ExcusesReruns {
			if r.excusable == nil {
				r.excusable = map[step.ID]bool{}
			}
			r.excusable[want.ID] = true
		}
	}
	r.wanted = append(r.wanted, batch)
}

// Inherited is Wanted for steps that other builds were waiting for already.
func (r *Recording) Inherited(groups []step.GroupWant, now time.Time) {
	if len(groups) == 0 {
		return
	}
	batch := wanted{at: r.Offset(now), steps: make([]*step.Label, 0, step.CountMembers(groups)), inherited: true}
	for _, g := range groups {
		labels := g.Group.Labels()
		for place := range g.Mask.Places {
			batch.steps = append(batch.steps, labels[place])
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	batch.opening = !r.rested
	r.wanted, r.inherited = append(r.wanted, batch), r.inherited+len(batch.steps)
}

// SetRested says whether the build has asked for all that it waits for. It has not when it has just been assigned.
func (r *Recording) SetRested(rested bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rested = rested
}

// Thin says whether ToStore may leave out steps.
func (r *Recording) Thin() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.thin || r.inherited > manyInherited
}

// Answered notes that it has stopped waiting for some. It keeps the slice.
func (r *Recording) Answered(answers []*step.Answer, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.answered = append(r.answered, answered{r.Offset(now), answers})
}

// NameOf returns a step's name as a span has it.
func NameOf(name string) []byte { return []byte(step.Shorten(name, step.MaxLabelBytes)) }

// Spans returns the steps in the order in which they were wanted. running has those that are on builders.
// moved says that the build has had another owner, which alone knew since when it had been waiting for some of them.
func (r *Recording) Spans(running map[step.ID]*step.Run, moved bool) []*wire.Span {
	return r.spans(running, nil, moved)
}

// ToStore is Spans for a build that has ended.
func (r *Recording) ToStore(running map[step.ID]*step.Run, moved bool) []*wire.Span {
	r.mu.Lock()
	wants, answers, thin, inherited := r.wanted, r.answered, r.thin, r.inherited
	if r.mu.Unlock(); !thin && inherited <= manyInherited {
		return r.Spans(running, moved)
	}
	before, after, kept := 0, 0, map[Key]bool{}
	for _, batch := range wants {
		for i := 0; !thin && !batch.inherited && i < len(batch.steps); i++ {
			kept[Key(batch.steps[i].ID[:])] = true
		}
	}
	for _, batch := range answers {
		after += len(batch.answers)
	}
	isRecipe := func(output content.Entry) bool { return output.Kind == content.KindRecipe }
	for _, batch := range answers {
		for _, a := range batch.answers {
			if before < thinFirst || after <= thinLast || a.Entry == nil || a.Entry.FailedRuns > 0 ||
				thin && slices.ContainsFunc(a.Entry.Outputs, isRecipe) {
				kept[Key(a.ID[:])] = true
			}
			before, after = before+1, after-1
		}
	}
	return r.spans(running, kept, moved)
}

// spans returns all unless kept is set.
func (r *Recording) spans(running map[step.ID]*step.Run, kept map[Key]bool, moved bool) (spans []*wire.Span) {
	r.mu.Lock()
	wants, answers := r.wanted, r.answered
	r.mu.Unlock()
	byID := map[step.ID]*wire.Span{}
	var restated []*wire.Span
	for _, batch := range wants {
		for _, w := range batch.steps {
			if (kept == nil || kept[Key(w.ID[:])]) && byID[w.ID] == nil {
				span := &wire.Span{Name: NameOf(w.Name), Route: []byte(w.Route), Id: w.ID[:], State: wire.SpanQueued, Wanted: batch.at}
				if run := running[w.ID]; run != nil {
					span.State = wire.SpanRunning
					r.place(span, run)
				}
				if byID[w.ID], spans = span, append(spans, span); moved && batch.opening {
					restated = append(restated, span)
				}
			}
		}
	}
	for _, batch := range answers {
		for _, answer := range batch.answers {
			if span := byID[answer.ID]; span != nil && isFinal(answer) {
				r.conclude(span, answer, batch.at)
			}
		}
	}
	for _, span := range restated {
		span.Coarse = true
	}
	return spans
}

func isFinal(answer *step.Answer) bool { return answer.Entry != nil || answer.Failure != nil }

func (r *Recording) place(span *wire.Span, run *step.Run) {
	span.Builder, span.Attempts, span.Earlier = run.Builder, int32(run.Attempts), run.Earlier.Microseconds()
	span.FailedAttempts = wire.FromFailedAttempts(run.Failed)
	if span.Leased, span.Coarse = span.GetWanted(), run.Leased.IsZero(); !span.GetCoarse() {
		span.Leased = r.Offset(run.Leased)
	}
}

func (r *Recording) conclude(span *wire.Span, answer *step.Answer, at int64) {
	if span.State, span.Ended = wire.SpanFailed, at; answer.Failure == nil {
		span.State, span.Id, span.Builder = wire.SpanRan, answer.Entry.ID[:], answer.Entry.Builder
		if r.noteFlaky(span, answer.Entry); answer.ID != answer.Entry.ID {
			span.WantedAs = KeyOf(answer.ID[:]).Number()
		}
	} else {
		span.Failures = uint32(answer.Failure.FailedRunsInAll())
	}
	if run := answer.Run; run != nil {
		r.place(span, run)
		span.Timing = &wire.Timing{Stage: run.Stage.Microseconds(), Run: run.Run.Microseconds(), Seal: run.Seal.Microseconds(), Store: run.Store.Microseconds()}
	}
	if span.GetCoarse() && answer.Failure == nil {
		span.Wanted = r.Offset(answer.Entry.Started)
		span.Leased, span.Timing = span.GetWanted(), nil
	}
}

// FromEntry returns the span of a step whose timings are lost.
func (r *Recording) FromEntry(name string, entry *step.Entry) *wire.Span {
	started, recorded := r.Offset(entry.Started), r.Offset(entry.Recorded)
	span := &wire.Span{
		Name: NameOf(name), Id: entry.ID[:], State: wire.SpanRan, Builder: entry.Builder,
		Wanted: min(started, recorded), Leased: min(started, recorded), Ended: recorded, Coarse: true,
	}
	r.noteFlaky(span, entry)
	return span
}

// LacksARetry reports whether spans lack a step that passed for this build at a later attempt. It knows that only of
// a build that has succeeded.
func (r *Recording) LacksARetry(spans []*wire.Span) bool {
	r.mu.Lock()
	ran := r.ran
	r.mu.Unlock()
	retried := map[Key]bool{}
	for _, s := range ran {
		if s.Entry.FailedRuns > 0 {
			retried[KeyOf(s.Entry.ID[:])] = true
		}
	}
	for _, span := range spans {
		delete(retried, KeyOf(span.GetId()))
	}
	return len(retried) > 0
}

// noteFlaky passes over an entry from before the build, as that of a rerun is.
func (r *Recording) noteFlaky(span *wire.Span, entry *step.Entry) {
	if span.Flaky = entry.FailedRuns > 0 && !entry.Recorded.Before(r.accepted); span.GetFlaky() {
		span.Failures = uint32(entry.FailedRuns)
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

// Number returns the key as a number.
func (k Key) Number() uint64 { return binary.BigEndian.Uint64(k[:]) }

// Encode returns the stored form of timings, whose spans it changes.
func Encode(timings *wire.StoredSpans) ([]byte, error) {
	for _, span := range timings.GetSpans() {
		if span.GetState() == wire.SpanRan {
			span.Name, span.Route, span.Id = nil, nil, span.GetId()[:min(len(span.GetId()), len(Key{}))]
			span.WantedAs = 0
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
