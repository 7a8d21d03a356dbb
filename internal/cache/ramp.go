package cache

import (
	"context"

	"github.com/quarrylabs/quarry/internal/content"
)

// rampBatches is the size from which an upload is long enough to hide a slow start.
const rampBatches = 4 * parallelBatches

// A ramp holds the turns to write an upload's batches. It starts with one, and gains
// more as it finds that nobody else is sending the same blobs. At full width from the
// start, many clients would send every batch many times before the first copy landed.
type ramp chan struct{}

func newRamp() ramp {
	r := make(ramp, parallelBatches)
	r.release()
	return r
}

// release adds a turn, unless there are enough for every batch at a time.
func (r ramp) release() {
	select {
	case r <- struct{}{}:
	default:
	}
}

type (
	askFunc   func(ctx context.Context, refs []content.Ref) (missing []content.Ref, err error)
	writeFunc func(ctx context.Context, refs []content.Ref) error
)

// send writes missing in its turn. If it had to wait for that, it first asks again.
func (r ramp) send(ctx context.Context, missing []content.Ref, ask askFunc, write writeFunc) error {
	select {
	case <-r:
		defer r.release()
		return write(ctx, missing)
	default:
	}
	select {
	case <-r:
		defer r.release()
	case <-ctx.Done():
		return ctx.Err()
	}
	still, err := ask(ctx, missing)
	if err != nil || len(still) == 0 {
		return err
	}
	if len(still) == len(missing) {
		r.release()
	}
	return write(ctx, still)
}
