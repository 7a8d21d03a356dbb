package execute

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// A farStore refuses an upload that has a deadline, or that would not wait for a cut link. It refuses any with refusal.
type farStore struct {
	content.Store
	refusal error
}

func (s farStore) Upload(ctx context.Context, bundle *content.Bundle, roots []content.Ref) (*content.Upload, error) {
	if _, set := ctx.Deadline(); set || content.IsInHaste(ctx) {
		return nil, content.ErrUnavailable
	} else if s.refusal != nil {
		return nil, s.refusal
	}
	return s.Store.Upload(ctx, bundle, roots)
}

func TestAFailedStepKeepsItsLogThoughTheCacheIsSlow(t *testing.T) {
	r := newRig(t, 1<<30)
	r.config.Store = farStore{Store: r.store}
	_, err := r.try(shell("seq 400000; exit 1", "out"))
	failure, failed := errors.AsType[*step.Failure](err)
	if !failed || failure.Log.Size == 0 || !strings.HasPrefix(string(r.bytes(failure.Log)), "1\n2\n") {
		t.Errorf("no log came with %.100v", err)
	}
}

func TestAFailureIsNotReportedWhileItsLogCannotBeStored(t *testing.T) {
	r := newRig(t, 1<<30)
	r.config.Store = farStore{r.store, content.ErrUnavailable}
	_, err := r.try(shell("echo why; exit 1", "out"))
	if _, failed := errors.AsType[*step.Failure](err); failed || !errors.Is(err, content.ErrUnavailable) {
		t.Errorf("got %v", err)
	}
}

func TestAFailureSaysThatItsUsersShareCostItsLogOrReports(t *testing.T) {
	for script, unkept := range map[string]string{
		"echo why": "its log was", "echo why >r": "its reports were", "echo why | tee r": "its log and its reports were",
	} {
		r, command := newRig(t, 1<<30), shell(script+"; exit 1", "out")
		r.config.Store = farStore{r.store, fmt.Errorf("%w: %w", cache.ErrFull, cache.ErrOverShare)}
		if strings.HasSuffix(script, "r") {
			command.Reports = []step.Report{{Name: "r", Path: "r"}}
		}
		_, err := r.try(command)
		failure, failed := errors.AsType[*step.Failure](err)
		if !failed || failure.Name != step.StepFailed || !strings.Contains(failure.Message, unkept+" not kept") ||
			failure.Reports.Size > 0 || !errors.Is(err, cache.ErrOverShare) {
			t.Errorf("%q gave %v", script, err)
		}
	}
}
