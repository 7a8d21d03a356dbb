package execute

import (
	"context"
	"errors"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// A slowStore refuses an upload that has a deadline, or that would wait long for a cut link.
type slowStore struct{ content.Store }

func (s slowStore) Upload(ctx context.Context, bundle *content.Bundle, roots []content.Ref) (*content.Upload, error) {
	if _, set := ctx.Deadline(); set || !content.IsInHaste(ctx) {
		return nil, context.DeadlineExceeded
	}
	return s.Store.Upload(ctx, bundle, roots)
}

func TestAFailedStepKeepsItsLogThoughTheCacheIsSlow(t *testing.T) {
	r := newRig(t, 1<<30)
	r.config.Store = slowStore{r.store}
	_, err := r.try(shell("seq 400000; exit 1", "out"))
	if failure, failed := errors.AsType[*step.Failure](err); !failed || failure.Log.Size == 0 {
		t.Errorf("no log came with %.100v", err)
	}
}
