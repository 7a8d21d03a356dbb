// Package enclosed serves the inputs that came with an action: see step.Action.Enclosed.
// Each is found only by the digest of its own bytes, so an enclosure cannot change what an action reads.
package enclosed

import (
	"context"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

type blobsKey struct{}

// With returns the context for a task's run.
func With(ctx context.Context, task *step.Task) context.Context {
	action := task.Command.Action()
	if action == nil || len(action.Enclosed) == 0 {
		return ctx
	}
	blobs := make(map[content.Ref]string, len(action.Enclosed))
	for _, data := range action.Enclosed {
		blobs[content.Ref{Digest: content.Sum([]byte(data)), Size: int64(len(data))}] = data
	}
	return context.WithValue(ctx, blobsKey{}, blobs)
}

// A Store asks another only for what is not enclosed.
type Store struct{ content.Store }

// Fetch implements content.Store.
func (s Store) Fetch(ctx context.Context, refs []content.Ref, receive func(content.Ref, []byte) error) error {
	blobs, some := ctx.Value(blobsKey{}).(map[content.Ref]string)
	if !some {
		return s.Store.Fetch(ctx, refs, receive)
	}
	var others []content.Ref
	delivered := map[content.Ref]bool{}
	for _, ref := range refs {
		if data, ok := blobs[ref]; !ok {
			others = append(others, ref)
		} else if !delivered[ref] {
			delivered[ref] = true
			if err := receive(ref, []byte(data)); err != nil {
				return err
			}
		}
	}
	if len(others) == 0 {
		return nil
	}
	return s.Store.Fetch(ctx, others, receive)
}
