package query

import (
	"context"
	"errors"
)

var errMiss = errors.New("a step is not in the trace")

// RequireHits returns an error, as soon as it knows, unless the trace has every step that an unfinished build needs.
func (v *View) RequireHits(ctx context.Context) error {
	v.onlyHits = true
	if err := v.CatchUp(ctx); err != nil || v.graph.Outputs != nil {
		return err
	}
	return errMiss
}
