package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"regexp"
	"time"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// listingPatience bounds how long the last event waits for the list of steps.
const listingPatience = 10 * time.Second

type eventJSON struct {
	Event string `json:"event"`
	Time  string `json:"time"` // when it was written
	Build string `json:"build"`

	Name     string       `json:"name,omitzero"`
	ID       string       `json:"id,omitzero"`
	Builder  string       `json:"builder,omitzero"`
	How      string       `json:"how,omitzero"`
	Attempts uint32       `json:"attempts,omitzero"`
	Flaky    bool         `json:"flaky,omitzero"`
	State    string       `json:"state,omitzero"`
	Failure  *failureJSON `json:"failure,omitzero"`
}

// isEvents reports whether each line of a text begins as an event does.
func isEvents(text io.Reader) bool {
	lines := bufio.NewScanner(text)
	lines.Buffer(nil, 64<<20)
	for lines.Scan() {
		if !eventStart.Match(lines.Bytes()) {
			return false
		}
	}
	return lines.Err() == nil
}

var eventStart = regexp.MustCompile(`^\{"event":"(step_started|step_ended|build_ended)","time":"[^"]+","build":"`)

// An eventLog writes the file of --events. Whatever leaders repeat or miss, each step in it starts once
// and then ends once, and the build's end comes last.
type eventLog struct {
	file  *os.File
	err   error // the first
	build string

	started []*wire.StepEvent
	ended   map[step.ID]bool // false for a step that has only started
	ran     int64
}

// follow begins on a build's events.
func (l *eventLog) follow(build string) {
	*l = eventLog{file: l.file, err: l.err, build: build, ended: map[step.ID]bool{}}
}

func (l *eventLog) write(line eventJSON) {
	line.Time, line.Build = time.Now().UTC().Format(timeLayout), l.build
	encoder := json.NewEncoder(l.file)
	if encoder.SetEscapeHTML(false); l.err == nil {
		l.err = encoder.Encode(line)
	}
}

func (l *eventLog) note(event *wire.StepEvent) {
	if step.IsSealerName(string(event.GetName())) {
		return
	}
	id := wire.ToDigest(event.GetId())
	line := eventJSON{Event: "step_started", Name: string(event.GetName()), ID: id.String(), Builder: event.GetBuilder()}
	ended, started := l.ended[id]
	if !started {
		l.write(line)
		l.started, l.ended[id] = append(l.started, event), false
	}
	if ended || event.GetState() == wire.SpanRunning {
		return
	}
	line.Event, line.How, l.ended[id] = "step_ended", event.GetState(), true
	if failure := wire.ToFailure(event.GetFailure()); failure != nil {
		failure.Step = line.Name
		line.Failure = toFailureJSON(failure)
	} else if line.How == wire.SpanRan {
		l.ran, l.ended[wire.ToDigest(event.GetEntry())] = l.ran+1, true
	}
	if event.GetFailedRuns() > 0 {
		line.Attempts, line.Flaky = event.GetFailedRuns()+1, line.How == wire.SpanRan
	}
	l.write(line)
}

// end first adds what no leader told of, as far as the ledger knows it.
func (l *eventLog) end(ctx context.Context, farm *client.Client, result *client.Result) {
	if l.ran < result.Progress.Ran {
		ctx, cancel := context.WithTimeout(ctx, listingPatience)
		defer cancel()
		steps, _ := farm.Steps(ctx, l.build) // the build's end matters more
		for _, s := range steps {
			if s.How == wire.SpanRan {
				l.note(&wire.StepEvent{
					Name: timeline.NameOf(s.Name), Id: s.ID[:], State: s.How, Builder: s.Entry.Builder,
					FailedRuns: uint32(s.FailedRuns),
				})
			}
		}
	}
	for _, f := range append([]*step.Failure{result.Failure}, result.LaterFailures...) {
		if f != nil && f.Builder != "" {
			l.note(&wire.StepEvent{
				Name: timeline.NameOf(f.Step), Id: f.ID[:], State: wire.SpanFailed, Builder: f.Builder,
				FailedRuns: uint32(f.FailedRuns), Failure: wire.FromFailure(f),
			})
		}
	}
	for _, event := range l.started {
		event.State = wire.SpanStopped
		l.note(event)
	}
	build := toBuildJSON(l.build, result)
	l.write(eventJSON{Event: "build_ended", State: build.State, Failure: build.Failure})
}

// close returns the first error in writing. l may be nil.
func (l *eventLog) close() error {
	if l == nil {
		return nil
	} else if err := cmp.Or(l.err, l.file.Close()); err != nil {
		return fmt.Errorf("--events: %w", err)
	}
	return nil
}
