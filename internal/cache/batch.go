package cache

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
)

const (
	batchBytes = 4 << 20
	batchBlobs = 512
	readBlobs  = 4096
	// questionBlobs bounds a request that moves no bytes of blobs.
	questionBlobs = 8192
	// parallelBatches bounds one call's rounds at a time, and so its memory.
	parallelBatches = 8
)

// cutBatches groups small blobs, keeping their order. Each large blob is a batch alone.
func cutBatches(refs []content.Ref) [][]content.Ref { return cutBatchesOf(refs, batchBlobs) }

// cutReads makes longer batches of many tiny blobs, which would else take many round trips and leave the link idle.
func cutReads(refs []content.Ref) [][]content.Ref {
	return cutBatchesOf(refs, min(max(len(refs)/parallelBatches+1, batchBlobs), readBlobs))
}

func cutBatchesOf(refs []content.Ref, blobs int) [][]content.Ref {
	var batches [][]content.Ref
	batch := make([]content.Ref, 0, len(refs)) // each batch begins where the last one ends
	var bytes int64
	for i, ref := range refs {
		if chunk.Large(ref.Size) {
			batches = append(batches, refs[i:i+1])
			continue
		}
		if len(batch) == blobs || bytes+ref.Size > batchBytes {
			batches, batch, bytes = append(batches, slices.Clip(batch)), batch[len(batch):], 0
		}
		batch, bytes = append(batch, ref), bytes+ref.Size
	}
	if len(batch) > 0 {
		batches = append(batches, batch)
	}
	return batches
}

// inParallel calls do for each index below count, and stops at the first error.
func inParallel(ctx context.Context, count int, do func(ctx context.Context, index int) error) error {
	if count == 1 {
		return do(ctx, 0)
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(parallelBatches)
	for index := 0; index < count && groupCtx.Err() == nil; index++ {
		group.Go(func() error { return do(groupCtx, index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
