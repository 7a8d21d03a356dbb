package gateway

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/content/contenttest"
)

// A rotting cache has a blob that it cannot read.
type rotting struct {
	contenttest.Store
	rotten content.Ref
}

func (r *rotting) Fetch(ctx context.Context, refs []content.Ref, receive func(content.Ref, []byte) error) error {
	if slices.Contains(refs, r.rotten) && !presumes(ctx) && !content.Replaces(ctx) {
		time.Sleep(time.Minute)
		return content.ErrUnavailable
	}
	return r.Store.Fetch(ctx, refs, receive)
}

func TestReadersOfAnUnreadableBlobHoldUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes, ctx := &rotting{rotten: content.RefOf([]byte("rotten"))}, t.Context()
		ref, b := nodes.Put([]byte("text")), newBlobs(ctx, &store{cache: nodes}, newLookout())
		var readers sync.WaitGroup
		defer readers.Wait()
		for range joinLanes {
			readers.Go(func() {
				if _, err := b.readOne(ctx, nodes.rotten); !errors.Is(err, content.ErrUnavailable) {
					t.Errorf("its reader got %v", err)
				}
			})
			synctest.Wait()
		}
		began := time.Now()
		if _, err := b.readOne(ctx, ref); err != nil || time.Since(began) >= time.Minute {
			t.Errorf("another got %v after %v", err, time.Since(began))
		}
	})
}
