package execute

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// A slowStore refuses an upload that is not given two seconds.
type slowStore struct{ content.Store }

func (s slowStore) Upload(ctx context.Context, bundle *content.Bundle, roots []content.Ref) (*content.Upload, error) {
	if deadline, set := ctx.Deadline(); set && time.Until(deadline) < 2*time.Second {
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
