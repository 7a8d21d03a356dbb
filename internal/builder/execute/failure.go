package execute

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// storeFailure makes the log and the reports of a failed run durable, as Store does for one that passed. If the cache
// has no room for them, the failure stands and says so. If they cannot be stored for another reason, the run is the
// cluster's fault, and is made again.
func (a *Attempt) storeFailure(ctx context.Context, outcome error, output *log) error {
	failure, failed := errors.AsType[*step.Failure](outcome)
	if !failed {
		return outcome
	}
	var err error
	unkept := "its reports were"
	if text := output.Bytes(); len(text) > 0 {
		blob, bundle := content.BytesBlob(text), new(content.Bundle)
		bundle.Add(blob)
		failure.Log = blob.Ref // even if it finds no room, so that nobody takes the step for a silent one
		// It is never backdated, since no build hears of a failure that another attempt follows.
		if err = a.storeTree(content.Backdated(ctx, 0), bundle, blob.Ref); err != nil && failure.Reports.Size > 0 {
			unkept = "its log and its reports were"
		} else if err != nil {
			unkept = "its log was"
		}
	}
	if err == nil && failure.Reports.Size > 0 {
		err = a.storeTree(ctx, &a.result.Bundle, failure.Reports)
	}
	if err == nil {
		return outcome
	} else if _, full := errors.AsType[*step.Failure](err); !full {
		reason, _, _ := strings.Cut(failure.Message, "\n")
		return fmt.Errorf("the step failed (%s), and %s not stored: %w", reason, unkept, err)
	}
	remark(failure, unkept+" not kept: the cache has no room")
	if failure.Reports = (content.Ref{}); errors.Is(err, cache.ErrOverShare) { // other users get a run of their own
		return errors.Join(outcome, cache.ErrOverShare)
	}
	return outcome
}

func (a *Attempt) storeTree(ctx context.Context, bundle *content.Bundle, root content.Ref) error {
	return untilFull(func() error {
		_, err := a.executor.config.Store.Upload(ctx, bundle, []content.Ref{root})
		return err
	})
}
