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

type rerunQuestion struct {
	stepStage
	against string // a build, or "" for any
}

func loadRerun(ctx context.Context, farm *client.Client, asked rerunQuestion) (*rerunView, error) {
	comparison, err := farm.Compare(ctx, asked.build, asked.step, asked.against)
	if err != nil {
		return nil, err
	}
	rerun, err := explain.Why(ctx, farm.Store(), comparison)
	if err != nil {
		return nil, err
	}
	shown := first(maxDifferenceRows, rerun.Differences)
	for i := range shown.Rows {
		row := &shown.Rows[i]
		row.Before, row.After = fromDifference(row.Before, row.After)
	}
	return &rerunView{
		Message: "It " + rerun.Message + ".", Earlier: comparison.GetEarlier(),
		Differences: shown.Rows, More: shown.More > 0 || rerun.More,
	}, nil
}

// fromDifference drops most of what two long texts begin with, so that shortening them cannot make them equal.
func fromDifference(a, b string) (string, string) {
	const contextBytes = 100
	common := 0
	for common < min(len(a), len(b)) && a[common] == b[common] {
		common++
	}
	if max(len(a), len(b)) <= maxNameBytes || common <= contextBytes {
		return a, b
	}
	rest := func(text string) string { return "…" + strings.ToValidUTF8(text[common-contextBytes:], "") }
	return rest(a), rest(b)
}

// why holds up the step's page only briefly, since the leader evaluates earlier builds for the answer.
func (d *Dashboard) why(asked rerunQuestion) *rerunView {
	answer := make(chan *rerunView, 1)
	go func() {
		view, err := d.ask.why(asked)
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
	if command.Fetch != nil {
		command.Run = append([]string{"fetch", command.Fetch.Integrity.String()}, command.Fetch.URLs...)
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
