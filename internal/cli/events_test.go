package cli

import (
	"context"
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// ranInOrder is the history of a build that ran the steps of those names.
type ranInOrder []string

func (ranInOrder) Builds(context.Context, *wire.BuildsRequest) (*wire.BuildsPage, error) {
	return &wire.BuildsPage{Builds: []*wire.BuildSummary{{}}}, nil
}

func (ranInOrder) Entry(_ context.Context, id step.ID) (*step.Entry, error) {
	return &step.Entry{ID: id, Recorded: time.Unix(1, 0)}, nil
}

func (r ranInOrder) Steps(context.Context, string) (steps []client.Step, _ error) {
	for i, name := range r {
		entry := &step.Entry{ID: content.Sum([]byte(name)), Recorded: time.Unix(int64(i+1), 0)}
		steps = append(steps, client.Step{Name: name, ID: entry.ID, How: wire.SpanRan, Entry: entry})
	}
	return steps, nil
}

// expectEvents takes words such as a:running, with a | for a failover. A start is written as the bare name.
func expectEvents(t *testing.T, farm ranInOrder, heard, want string) {
	t.Helper()
	file, err := os.Create(t.TempDir() + "/events")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	log := &eventLog{file: file}
	log.follow("build")
	for word := range strings.FieldsSeq(heard) {
		if name, state, isEvent := strings.Cut(word, ":"); isEvent {
			id := content.Sum([]byte(name))
			log.hear(t.Context(), farm, &wire.StepEvent{Name: []byte(name), Id: id[:], State: state})
		} else {
			log.resume()
		}
	}
	log.end(t.Context(), farm, &client.Result{Progress: client.Progress{Ran: int64(len(farm))}})
	text, _ := os.ReadFile(file.Name())
	var got []string
	for line := range strings.Lines(string(text)) {
		var event eventJSON
		if json.Unmarshal([]byte(line), &event) == nil && event.Name != "" {
			got = append(got, strings.TrimSuffix(event.Name+":"+event.How, ":"))
		}
	}
	if strings.Join(got, " ") != want {
		t.Errorf("got %v, want %s", got, want)
	}
}

func TestAStepThatEndedBetweenLeadersEndsBeforeTheNextStarts(t *testing.T) {
	expectEvents(t, ranInOrder{"b", "c"}, "b:running | c:running c:ran", "b b:ran c c:ran")
}

func TestEventsCatchUpThoughRerunsWereHeard(t *testing.T) {
	expectEvents(t, ranInOrder{"link", "check"}, "x:ran y:ran link:running |",
		"x x:ran y y:ran link link:ran check check:ran")
}

func TestAChangedOutcomeIsWritten(t *testing.T) {
	expectEvents(t, ranInOrder{"a"}, "a:failed | a:running a:ran | a:ran", "a a:failed a a:ran")
}
