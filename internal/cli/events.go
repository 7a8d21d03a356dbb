package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/lazy"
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
		if !eventStart().Match(lines.Bytes()) {
			return false
		}
	}
	return lines.Err() == nil
}

var eventStart = lazy.Regexp(`^\{"event":"(step_started|step_ended|build_ended)","time":"[^"]+","build":"`)

const mostUnwrittenBytes = 64 << 10

// An eventLog writes the file of --events. Whatever leaders repeat or miss, each step in it starts and then ends,
// and the build's end comes last. A step starts a second time only if it then has another outcome.
type eventLog struct {
	file  *os.File
	bound func(write func() error) error // for a file whose reader may stall
	err   error                          // the first
	build string
	lines bytes.Buffer // that are not yet written
	time  string       // of those

	started []*wire.StepEvent
	ended   int                // of those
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

// write adds a line, which flush will write.
func (l *eventLog) write(line eventJSON) {
	if l.lines.Len() == 0 {
		l.time = time.Now().UTC().Format(timeLayout)
	}
	line.Time, line.Build = l.time, l.build
	encoder := json.NewEncoder(&l.lines)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(&line) // it has no field that can fail
	if l.lines.Len() >= mostUnwrittenBytes {
		l.flush()
	}
}

// flush writes whole lines. A rebuild has 80,000, so a call of the system for each would take most of a second.
func (l *eventLog) flush() {
	lines := l.lines.Bytes()
	write := func() error { _, err := l.file.Write(lines); return err }
	if len(lines) > 0 && l.err == nil && l.bound != nil {
		l.err = l.bound(write)
	} else if len(lines) > 0 && l.err == nil {
		l.err = write()
	}
	if l.lines.Reset(); l.err != nil {
		l.lines = bytes.Buffer{} // a write that has stalled still has the old one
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
	line.Event, line.How, l.ended = "step_ended", now, l.ended+1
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
	}
	l.flush()
	if err := cmp.Or(l.err, l.file.Close()); err != nil {
		return fmt.Errorf("--events: %w", err)
	}
	return nil
}
