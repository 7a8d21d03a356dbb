package timeline

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/wire"
)

// An event is one of the Trace Event Format, with times in microseconds.
// Slices of one thread must nest, so steps that overlap go on different threads.
type event struct {
	Name     string    `json:"name"`
	Type     string    `json:"ph"`
	Category string    `json:"cat,omitzero"`
	Process  int       `json:"pid"`
	Thread   int       `json:"tid"`
	Time     int64     `json:"ts"`
	Duration int64     `json:"dur,omitzero"`
	Args     arguments `json:"args,omitzero"`
}

type arguments struct {
	Name     string `json:"name,omitzero"`
	ID       string `json:"id,omitzero"`
	State    string `json:"state,omitzero"`
	Builder  string `json:"builder,omitzero"`
	Queued   int64  `json:"queued_us,omitzero"`
	Attempts int32  `json:"attempts,omitzero"`
	Coarse   bool   `json:"coarse,omitzero"`
}

type tracer struct {
	names  *Names
	events []event
	ids    int // processes and threads share one range of numbers, as on Linux
}

// A lane is a thread of a builder's process.
type lane struct {
	process, thread int
	freeAt          int64
}

// WritePerfetto writes a build as a JSON trace, with a track for its critical path,
// and for each builder as many as it had steps at once.
func WritePerfetto(w io.Writer, build *wire.BuildTimeline) error {
	t := tracer{names: NamesOf(build)}
	path := t.newLane(t.newProcess("build "+build.GetBuild().GetId()), "critical path")
	legs, _ := CriticalPath(build)
	for _, leg := range legs {
		t.addStep(path, leg, "critical")
	}

	spans := slices.DeleteFunc(slices.Clone(build.GetSpans()), func(span *wire.Span) bool { return span.GetLeased() == 0 })
	slices.SortStableFunc(spans, func(a, b *wire.Span) int { return cmp.Compare(start(a), start(b)) })
	builders := map[string][]*lane{}
	for _, span := range spans {
		from, lanes := start(span), builders[span.GetBuilder()]
		free := slices.IndexFunc(lanes, func(l *lane) bool { return l.freeAt <= from })
		if free < 0 {
			var process int
			if free = len(lanes); free == 0 {
				process = t.newProcess(span.GetBuilder())
			} else {
				process = lanes[0].process
			}
			lanes = append(lanes, t.newLane(process, fmt.Sprintf("lane %d", free+1)))
			builders[span.GetBuilder()] = lanes
		}
		t.addStep(lanes[free], Leg{span, from, Divide(span, from, build.GetNow())}, "step")
	}
	return json.NewEncoder(w).Encode(traceFile{t.events})
}

type traceFile struct {
	Events []event `json:"traceEvents"`
}

// IsPerfetto reports whether a text is one that WritePerfetto could have written.
func IsPerfetto(text io.Reader) bool {
	var file traceFile
	decoder := json.NewDecoder(text)
	decoder.DisallowUnknownFields()
	return decoder.Decode(&file) == nil && !decoder.More() && len(file.Events) > 0 &&
		strings.HasPrefix(file.Events[0].Args.Name, "build ")
}

// start leaves out what a step did for other builds before this one needed it.
func start(span *wire.Span) int64 { return max(span.GetLeased(), span.GetWanted(), 0) }

func (t *tracer) newProcess(name string) int {
	t.ids++
	t.events = append(t.events, event{Name: "process_name", Type: "M", Process: t.ids, Thread: t.ids, Args: arguments{Name: name}})
	return t.ids
}

func (t *tracer) newLane(process int, name string) *lane {
	t.ids++
	t.events = append(t.events, event{Name: "thread_name", Type: "M", Process: process, Thread: t.ids, Args: arguments{Name: name}})
	return &lane{process: process, thread: t.ids}
}

func (t *tracer) addStep(l *lane, leg Leg, category string) {
	at := leg.From
	add := func(name, category string, duration int64, args arguments) {
		if duration > 0 {
			t.events = append(t.events, event{name, "X", category, l.process, l.thread, at, duration, args})
		}
	}
	add(t.names.Of(leg.Span), category, leg.Phases.Total(), arguments{
		ID: wire.ToDigest(leg.GetId()).String(), State: leg.GetState(), Builder: leg.GetBuilder(),
		Queued: max(leg.GetLeased()-leg.GetEarlier()-leg.GetWanted(), 0), Attempts: leg.GetAttempts(), Coarse: leg.GetCoarse(),
	})
	for phase, duration := range leg.Phases {
		add(Phase(phase).String(), "phase", duration, arguments{})
		at += duration
	}
	l.freeAt = at
}
