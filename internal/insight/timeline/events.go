package timeline

import (
	"cmp"
	"slices"
	"sync"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// maxEventText bounds a failure's message in an event. The build's result has all of it.
const maxEventText = 16 << 10

// A feed joins a Recording's starts and answers to its wants, once for all Followers.
// It is empty until one of them looks.
type feed struct {
	mu                     sync.Mutex
	wants, answers, starts int // batches that it has read
	waiting                step.Table[waiting]
	events                 []Event // only appended to
	complete               bool
}

type waiting struct{ label *step.Label }

// Identity implements step.Identified.
func (w waiting) Identity() *step.ID { return &w.label.ID }

// An Event is the start or the end of a step.
type Event struct {
	Label  *step.Label
	Start  *step.Start  // nil for an end
	Answer *step.Answer // nil for a start
}

// Started notes that some of the steps that the build waits for are on builders. It keeps the slice.
func (r *Recording) Started(starts []*step.Start) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.started = append(r.started, starts)
}

// Succeeded takes all the steps that ran for a build. It waited for most. But others ran for another build before it
// came to them, or while it had another Recording.
func (r *Recording) Succeeded(ran []step.Ran) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ran, r.succeeded = ran, true
}

// NameOf returns the name of a step that the build waits for, or "".
func (r *Recording) NameOf(id step.ID) string {
	f := &r.feed
	f.mu.Lock()
	defer f.mu.Unlock()
	f.catchUp(r)
	if s, waits := f.waiting.Get(id); waits {
		return s.label.Name
	}
	return ""
}

// catchUp needs f locked.
func (f *feed) catchUp(r *Recording) {
	r.mu.Lock()
	wants, answers, starts, ran, succeeded := r.wanted, r.answered, r.started, r.ran, r.succeeded
	r.mu.Unlock()
	for ; f.wants < len(wants); f.wants++ {
		for _, label := range wants[f.wants].steps {
			f.waiting.Put(waiting{label})
		}
	}
	for ; f.answers < len(answers); f.answers++ {
		for _, answer := range answers[f.answers].answers {
			if s, waits := f.waiting.Get(answer.ID); waits && isFinal(answer) {
				f.events = append(f.events, Event{Label: s.label, Answer: answer})
				f.waiting.Take(answer.ID)
			}
		}
	}
	for ; f.starts < len(starts); f.starts++ {
		for _, start := range starts[f.starts] {
			if s, waits := f.waiting.Get(start.ID); waits {
				f.events = append(f.events, Event{Label: s.label, Start: start})
			}
		}
	}
	if succeeded && !f.complete {
		f.addUnseen(ran)
	}
}

// addUnseen ends the steps that have had no event, in the order in which they were recorded.
func (f *feed) addUnseen(ran []step.Ran) {
	seen := make(map[uint64]bool, len(ran)) // by the entry's index
	for _, e := range f.events {
		if e.Answer != nil && e.Answer.Entry != nil {
			seen[e.Answer.Entry.Index] = true
		}
	}
	from := len(f.events)
	for _, s := range ran {
		if entry := s.Entry; !seen[entry.Index] {
			seen[entry.Index] = true
			label, answer := &step.Label{ID: entry.ID, Name: s.Name}, &step.Answer{ID: entry.ID, Entry: entry}
			f.events = append(f.events, Event{Label: label, Answer: answer})
		}
	}
	slices.SortFunc(f.events[from:], func(a, b Event) int {
		return cmp.Compare(a.Answer.Entry.Index, b.Answer.Entry.Index)
	})
	f.complete = true
}

// A Follower reads a Recording's events as it grows. Each look costs only what is new.
type Follower struct {
	recording *Recording
	told      int // of the feed's events
}

// Follow returns a Follower that has read nothing yet.
func (r *Recording) Follow() *Follower { return &Follower{recording: r} }

// Next returns the events since the last call. They must not be changed. complete says that the build has
// succeeded, and that there has now been an event for the end of every step that ran for it.
func (f *Follower) Next() (events []Event, complete bool) {
	shared := &f.recording.feed
	shared.mu.Lock()
	defer shared.mu.Unlock()
	shared.catchUp(f.recording)
	events, f.told = slices.Clip(shared.events[f.told:]), len(shared.events)
	return events, shared.complete
}

// Failure returns nil unless the event is the end of a step that failed.
func (e Event) Failure() *step.Failure {
	if e.Answer == nil {
		return nil
	}
	return e.Answer.Failure
}

// Wire returns the event as a client gets it.
func (e Event) Wire() *wire.StepEvent {
	event := &wire.StepEvent{Name: NameOf(e.Label.Name), Id: e.Label.ID[:]}
	switch f := e.Failure(); {
	case e.Start != nil:
		event.State, event.Builder = wire.SpanRunning, e.Start.Builder
	case f != nil:
		event.State, event.Builder, event.FailedRuns = wire.SpanFailed, f.Builder, uint32(f.FailedRuns)
		event.Failure = &wire.Failure{Name: string(f.Name), Message: []byte(step.Shorten(f.Message, maxEventText))}
	default:
		entry := e.Answer.Entry
		event.State, event.Builder, event.FailedRuns = wire.SpanRan, entry.Builder, uint32(entry.FailedRuns)
		event.Entry = entry.ID[:]
	}
	return event
}
