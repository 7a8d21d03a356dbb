package timeline

import (
	"iter"
	"sync"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// maxEventText bounds a failure's message in an event. The build's result has all of it.
const maxEventText = 16 << 10

// A feed joins a Recording's answers to its wants, once for all Followers. It is empty until one of them looks.
type feed struct {
	mu             sync.Mutex
	wants, answers int // batches that it has read
	waiting        step.Table[waiting]
	again          map[step.ID]int // how often each has been wanted again, and so starts again
	ended          []ended         // only appended to
}

type waiting struct{ label *step.Label }

// Identity implements step.Identified.
func (w waiting) Identity() *step.ID { return &w.label.ID }

type ended struct {
	label  *step.Label
	answer *step.Answer
}

// catchUp needs f locked.
func (f *feed) catchUp(r *Recording) {
	r.mu.Lock()
	wants, answers := r.wanted, r.answered
	r.mu.Unlock()
	if f.again == nil {
		f.again = map[step.ID]int{}
	}
	for ; f.wants < len(wants); f.wants++ {
		for _, label := range wants[f.wants].steps {
			if _, waits := f.waiting.Get(label.ID); waits {
				f.again[label.ID]++
			}
			f.waiting.Put(waiting{label})
		}
	}
	for ; f.answers < len(answers); f.answers++ {
		for _, answer := range answers[f.answers].answers {
			if s, waits := f.waiting.Get(answer.ID); waits && isFinal(answer) {
				f.ended = append(f.ended, ended{s.label, answer})
				f.waiting.Take(answer.ID)
				delete(f.again, answer.ID)
			}
		}
	}
}

// A Follower turns a Recording into events as it grows. Each look costs only what is new, and what is running.
type Follower struct {
	recording *Recording
	told      int             // of the feed's ended steps
	started   map[step.ID]int // those whose start it has told, and not yet their end: 1 more than again had
}

// Follow returns a Follower that has read nothing yet.
func (r *Recording) Follow() *Follower {
	return &Follower{recording: r, started: map[step.ID]int{}}
}

// Next returns the steps that have ended since the last call, and then those of running that are new.
// It returns so many ends at most. If it leaves more for the next call, it tells of no start.
func (f *Follower) Next(running iter.Seq2[step.ID, string], most int) (events []*wire.StepEvent, more bool) {
	shared := &f.recording.feed
	shared.mu.Lock()
	defer shared.mu.Unlock()
	shared.catchUp(f.recording)
	for ; f.told < len(shared.ended); f.told++ {
		if len(events) == most {
			return events, true
		}
		s := shared.ended[f.told]
		events = append(events, eventOf(s.answer, s.label.Name))
		delete(f.started, s.answer.ID)
	}
	for id, builder := range running {
		if s, waits := shared.waiting.Get(id); waits && f.started[id] <= shared.again[id] {
			f.started[id] = shared.again[id] + 1
			events = append(events, &wire.StepEvent{
				Name: NameOf(s.label.Name), Id: id[:], State: wire.SpanRunning, Builder: builder,
			})
		}
	}
	return events, false
}

func eventOf(a *step.Answer, name string) *wire.StepEvent {
	event := &wire.StepEvent{Name: NameOf(name), Id: a.ID[:]}
	if f := a.Failure; f != nil {
		event.State, event.Builder, event.FailedRuns = wire.SpanFailed, f.Builder, uint32(f.FailedRuns)
		event.Failure = &wire.Failure{Name: string(f.Name), Message: []byte(step.Shorten(f.Message, maxEventText))}
	} else {
		event.State, event.Builder, event.FailedRuns = wire.SpanRan, a.Entry.Builder, uint32(a.Entry.FailedRuns)
		event.Entry = a.Entry.ID[:]
	}
	return event
}
