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
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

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

// An eventLog writes the file of --events. Whatever leaders repeat or miss, each step in it starts and then ends,
// and the build's end comes last. A step starts a second time only if it then has another outcome.
type eventLog struct {
	file  *os.File
	bound func(write func() error) error // for a file whose reader may stall
	err   error                          // the first
	build string

	started []*wire.StepEvent
	state   map[step.ID]string // as last written
	unheard unheardSteps
}

// follow begins on a build's events.
func (l *eventLog) follow(build string) {
	*l = eventLog{file: l.file, bound: l.bound, err: l.err, build: build, state: map[step.ID]string{}}
}

// heed keeps a reader that stalls from holding up the command after ctx has ended.
func (l *eventLog) heed(ctx context.Context) {
	if info, err := l.file.Stat(); err == nil && !info.Mode().IsRegular() {
		grace := new(client.Grace)
		l.bound = func(write func() error) error { return grace.Do(ctx, write) }
	}
}

func (l *eventLog) write(line eventJSON) {
	line.Time, line.Build = time.Now().UTC().Format(timeLayout), l.build
	encoder := json.NewEncoder(l.file)
	if encoder.SetEscapeHTML(false); l.err == nil && l.bound != nil {
		l.err = l.bound(func() error { return encoder.Encode(line) })
	} else if l.err == nil {
		l.err = encoder.Encode(line)
	}
}

func (l *eventLog) note(event *wire.StepEvent) {
	if step.IsSealerName(string(event.GetName())) {
		return
	}
	id := wire.ToDigest(event.GetId())
	line := eventJSON{Event: "step_started", Name: string(event.GetName()), ID: id.String(), Builder: event.GetBuilder()}
	was, now := l.state[id], event.GetState()
	if was == now || was != "" && now == wire.SpanRunning {
		return
	}
	if l.state[id] = now; was != wire.SpanRunning {
		l.write(line)
		l.started = append(l.started, event)
	}
	if now == wire.SpanRunning {
		return
	}
	line.Event, line.How = "step_ended", now
	if failure := wire.ToFailure(event.GetFailure()); failure != nil {
		failure.Step = line.Name
		line.Failure = toFailureJSON(failure)
	} else if now == wire.SpanRan && len(event.GetEntry()) > 0 {
		entry := wire.ToDigest(event.GetEntry())
		l.state[entry] = cmp.Or(l.state[entry], now)
	}
	if event.GetFailedRuns() > 0 {
		line.Attempts, line.Flaky = event.GetFailedRuns()+1, line.How == wire.SpanRan
	}
	l.write(line)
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
