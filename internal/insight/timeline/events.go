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
	waiting        map[step.ID]awaited
	ended          []ended // only appended to
}

type awaited struct {
	label *step.Label
	batch int // a step that is wanted again starts again
}

type ended struct {
	label  *step.Label
	answer *step.Answer
}

// catchUp needs f locked.
func (f *feed) catchUp(r *Recording) {
	r.mu.Lock()
	wants, answers := r.wanted, r.answered
	r.mu.Unlock()
	if f.waiting == nil {
		f.waiting = map[step.ID]awaited{}
	}
	for ; f.wants < len(wants); f.wants++ {
		for _, label := range wants[f.wants].steps {
			f.waiting[label.ID] = awaited{label, f.wants}
		}
	}
	for ; f.answers < len(answers); f.answers++ {
		for _, answer := range answers[f.answers].answers {
			if s, waits := f.waiting[answer.ID]; waits && isFinal(answer) {
				f.ended = append(f.ended, ended{s.label, answer})
				delete(f.waiting, answer.ID)
			}
		}
	}
}

// A Follower turns a Recording into events as it grows. Each look costs only what is new, and what is running.
type Follower struct {
	recording *Recording
	told      int                 // of the feed's ended steps
	started   map[step.ID]awaited // those whose start it has told, and not yet their end
}

// Follow returns a Follower that has read nothing yet.
func (r *Recording) Follow() *Follower {
	return &Follower{recording: r, started: map[step.ID]awaited{}}
}

// Next returns the steps that have ended since the last call, and then those of running that are new.
func (f *Follower) Next(running iter.Seq2[step.ID, string]) (events []*wire.StepEvent) {
	shared := &f.recording.feed
	shared.mu.Lock()
	defer shared.mu.Unlock()
	shared.catchUp(f.recording)
	for ; f.told < len(shared.ended); f.told++ {
		s := shared.ended[f.told]
		events = append(events, eventOf(s.answer, s.label.Name))
		delete(f.started, s.answer.ID)
	}
	for id, builder := range running {
		if s, waits := shared.waiting[id]; waits && f.started[id] != s {
			f.started[id] = s
			events = append(events, &wire.StepEvent{
				Name: NameOf(s.label.Name), Id: id[:], State: wire.SpanRunning, Builder: builder,
			})
		}
	}
	return events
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
