package node

import (
	"context"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/repair"
)

const (
	// inspectionBytes is how much a node reads back at full speed before it can be synced.
	inspectionBytes = 1 << 30
	// After that it reads about 10 MB a second, which is under a tenth of what a cloud disk gives.
	scrubTimePerByte = 100 * time.Nanosecond
	// A blob counts for this much more than its size, as the cost of a system call.
	scrubOverheadBytes = 4 << 10
	// scrubRest is the least pause between two passes, so that a nearly empty store is not read without end.
	scrubRest = 5 * time.Second
	// Waking costs as much as reading 200 kB, so it reads 2 MB at a time.
	shortestSleep = 200 * time.Millisecond
)

// scrub reads every blob back, over and over, to find rot before a reader does.
// The store drops bad copies, and mend replaces them.
func (n *node) scrub(ctx context.Context) {
	inspected := func() { n.update(func(state *repair.State) { state.Inspected = true }) }
	n.store.DropLostFiles(ctx)
	allowance := int64(inspectionBytes)
	for {
		n.scrubOnce(ctx, func(size int64) {
			allowance -= size + scrubOverheadBytes
			if debt := time.Duration(-allowance) * scrubTimePerByte; debt >= shortestSleep {
				inspected()
				sleep(ctx, debt)
				allowance = 0
			}
		})
		inspected()
		if allowance = 0; !sleep(ctx, scrubRest) {
			return
		}
	}
}

// watchFiles finds a deleted file long before the scrub would come to it.
func (n *node) watchFiles(ctx context.Context) {
	for rest := scrubRest; sleep(ctx, rest); {
		began := time.Now()
		n.store.DropLostFiles(ctx)
		rest = max(scrubRest, restFactor*time.Since(began))
	}
}

func (n *node) scrubOnce(ctx context.Context, pace func(size int64)) {
	for position, end := uint64(0), n.store.List(0, 0).End; position < end && ctx.Err() == nil; {
		listing := n.store.List(position, pageBlobs)
		reader := n.store.NewReader()
		for _, ref := range listing.Refs {
			for index := int64(0); index < chunk.Count(ref.Size) && ctx.Err() == nil; index++ {
				_, _ = reader.VerifyChunk(ref.Digest, index) // an error says nothing about the blob
				pace(int64(chunk.Length(ref.Size, index)))
			}
		}
		reader.Close()
		position = listing.Next
	}
}
