package timeline

import (
	"iter"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// maxEventText bounds a failure's message in an event. The build's result has all of it.
const maxEventText = 16 << 10

// A Follower turns a Recording into events as it grows. Each look costs only what is new, and what is running.
type Follower struct {
	recording      *Recording
	wants, answers int // batches that it has read
	waiting        map[step.ID]awaited
}

type awaited struct {
	name    string
	started bool
}

// Follow returns a Follower that has read nothing yet.
func (r *Recording) Follow() *Follower {
	return &Follower{recording: r, waiting: map[step.ID]awaited{}}
}

// Next returns the steps that have ended since the last call, and then those of running that are new.
func (f *Follower) Next(running iter.Seq2[step.ID, string]) (events []*wire.StepEvent) {
	r := f.recording
	r.mu.Lock()
	wants, answers := r.wanted, r.answered
	r.mu.Unlock()
	for ; f.wants < len(wants); f.wants++ {
		for _, w := range wants[f.wants].steps {
			f.waiting[w.ID] = awaited{name: w.Name}
		}
	}
	for ; f.answers < len(answers); f.answers++ {
		for _, answer := range answers[f.answers].answers {
			if s, waits := f.waiting[answer.ID]; waits && isFinal(answer) {
				events = append(events, eventOf(answer, s.name))
				delete(f.waiting, answer.ID)
			}
		}
	}
	for id, builder := range running {
		if s, waits := f.waiting[id]; waits && !s.started {
			f.waiting[id] = awaited{s.name, true}
			events = append(events, &wire.StepEvent{Name: NameOf(s.name), Id: id[:], State: wire.SpanRunning, Builder: builder})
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
