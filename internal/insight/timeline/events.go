package timeline

import (
	"cmp"
	"slices"
	"strings"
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
	ended                  map[uint64]bool // by the entry's index: the steps that the first so many events have ended
	endedBy                int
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

// mostElsewhere bounds what waits for a Follower that has left.
const mostElsewhere = 1 << 16

// RanElsewhere takes some of the steps that Succeeded will, as the build comes to them. A build that inherits a
// rebuild finds thousands already done, and a Follower would otherwise begin on those when the build has ended.
func (r *Recording) RanElsewhere(ran []step.Ran) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.followed && len(r.elsewhere) < mostElsewhere {
		r.elsewhere = append(r.elsewhere, ran...)
	}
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
	elsewhere := r.elsewhere
	r.elsewhere = nil
	r.mu.Unlock()
	for ; f.wants < len(wants); f.wants++ {
		for _, label := range wants[f.wants].steps {
			f.waiting.Put(waiting{label})
		}
	}
	for ; f.answers < len(answers); f.answers++ {
		for _, answer := range answers[f.answers].answers {
			if s, waits := f.waiting.Get(answer.ID); waits && isFinal(answer) {
				if !r.mayExcuse(answer) {
					f.events = append(f.events, Event{Label: s.label, Answer: answer})
				}
				f.waiting.Take(answer.ID)
			}
		}
	}
	if len(elsewhere) > 0 || f.ended != nil {
		f.addUnseen(elsewhere)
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
		f.complete, f.ended = true, nil
	}
}

// mayExcuse reports whether only the build's result can say that a step has failed. An event would make that final.
func (r *Recording) mayExcuse(answer *step.Answer) bool {
	if answer.Failure == nil {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.excusable[answer.ID]
}

// addUnseen ends the steps that have had no event, in the order in which they were recorded.
func (f *feed) addUnseen(ran []step.Ran) {
	if f.ended == nil {
		f.ended, f.endedBy = make(map[uint64]bool, len(ran)), 0
	}
	for _, e := range f.events[f.endedBy:] {
		if e.Answer != nil && e.Answer.Entry != nil {
			f.ended[e.Answer.Entry.Index] = true
		}
	}
	from := len(f.events)
	for _, s := range ran {
		if entry := s.Entry; !f.ended[entry.Index] {
			f.ended[entry.Index] = true
			label := &step.Label{ID: entry.ID, Name: strings.Clone(s.Name)} // which would keep a page of the recipe
			f.events = append(f.events, Event{Label: label, Answer: &step.Answer{ID: entry.ID, Entry: entry}})
		}
	}
	slices.SortFunc(f.events[from:], func(a, b Event) int {
		return cmp.Compare(a.Answer.Entry.Index, b.Answer.Entry.Index)
	})
	f.endedBy = len(f.events)
}

// A Follower reads a Recording's events as it grows. Each look costs only what is new.
type Follower struct {
	recording *Recording
	told      int // of the feed's events
}

// Follow returns a Follower that has read nothing yet.
func (r *Recording) Follow() *Follower {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.followed = true
	return &Follower{recording: r}
}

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
