package scheduler

import (
	"context"
	"strings"

	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// stepsPerSearch bounds the steps that Search names.
const stepsPerSearch = 100

// Search implements wire.InsightServer.
func (s *scheduler) Search(ctx context.Context, request *wire.SearchRequest) (*wire.SearchResult, error) {
	result := &wire.SearchResult{}
	return result, s.answer(ctx, func(ctx context.Context, t *term) error {
		parts, err := t.findParts(ctx, request.GetBuild())
		for i := len(parts) - 1; i >= 0 && err == nil; i-- {
			err = t.searchIn(ctx, parts[i].GetId(), request, result)
		}
		return err
	})
}

func (t *term) searchIn(ctx context.Context, id string, request *wire.SearchRequest, result *wire.SearchResult) error {
	sought := strings.ToLower(string(request.GetText()))
	record, active, err := t.find(ctx, id)
	if active != nil {
		record, err = t.ledger.State().Build(record.GetId()) // it may have gained a platform's image
	}
	if err != nil {
		return err
	}
	onPage := func() bool {
		result.Total++
		return result.GetTotal() > request.GetSkip() && len(result.GetSteps()) < stepsPerSearch
	}
	if sought == step.SealerName("") {
		stored, err := t.storedListing(ctx, record)
		for _, line := range stored.GetSealers().GetSteps() {
			if onPage() {
				result.Steps = append(result.Steps, line)
			}
		}
		if err != nil || stored.GetSealers() != nil {
			return err
		}
	}
	outcomes, err := t.outcomesOf(ctx, record, active)
	if err != nil {
		return err
	}
	return t.query(ctx, record, func(view *query.View) error {
		lines, err := view.Steps(ctx)
		for _, line := range lines {
			if strings.Contains(strings.ToLower(line.Name), sought) && onPage() {
				outcomes.correct(&line)
				result.Steps = append(result.Steps, toFound(line))
			}
		}
		return err
	})
}

func toFound(line query.Line) *wire.StepLine {
	found := &wire.StepLine{Name: timeline.NameOf(line.Name), Route: []byte(line.Route()), Id: line.ID[:], How: line.How}
	if line.Entry != nil {
		found.Entry = &wire.TraceEntry{Builder: line.Entry.Builder}
	}
	return found
}
