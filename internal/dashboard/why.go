package dashboard

import (
	"cmp"
	"context"
	"strconv"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/insight/explain"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	maxDifferenceRows = 40
	maxCommandBytes   = 16 << 10
)

// A rerunView is what 'quarry why' says of a step.
type rerunView struct {
	Message     string
	Earlier     *wire.ResolvedStep // or nil
	Differences []explain.Difference
	More        bool
	Pending     bool // the page must ask again
}

func loadRerun(ctx context.Context, farm *client.Client, asked stepName) (*rerunView, error) {
	comparison, err := farm.Compare(ctx, asked.build, asked.step, "")
	if err != nil {
		return nil, err
	}
	rerun, err := explain.Why(ctx, farm.Store(), comparison)
	if err != nil {
		return nil, err
	}
	shown := first(maxDifferenceRows, rerun.Differences)
	return &rerunView{
		Message: "It " + rerun.Message + ".", Earlier: comparison.GetEarlier(),
		Differences: shown.Rows, More: shown.More > 0 || rerun.More,
	}, nil
}

// why holds up the step's page only briefly, since the leader evaluates earlier builds for the answer.
func (d *Dashboard) why(stage stepStage) *rerunView {
	answer := make(chan *rerunView, 1)
	go func() {
		view, err := d.ask.why(stage)
		if err != nil {
			view = &rerunView{Message: "Not known: " + reasonOf(err) + ".", Pending: !isBadInput(err)}
		}
		answer <- view
	}()
	select {
	case view := <-answer:
		return view
	case <-time.After(briefLife):
		return &rerunView{Message: "Looking for an earlier run.", Pending: true}
	}
}

// commandOf quotes the words that need it as Go does, which shows control characters.
func commandOf(found *wire.ResolvedStep) string {
	command, err := step.EncodedCommand(found.GetCommand()).Decode()
	if err != nil {
		return ""
	}
	words := make([]string, len(command.Run))
	for i, word := range command.Run {
		words[i] = cmp.Or(word, `""`)
		if quoted := strconv.Quote(word); quoted[1:len(quoted)-1] != word || strings.ContainsAny(word, " '") {
			words[i] = quoted
		}
	}
	return step.Shorten(strings.Join(words, " "), maxCommandBytes)
}
