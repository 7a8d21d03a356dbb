package node

import (
	"context"
	"log/slog"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Marks only save time, so a node drops the suggestions that it cannot keep up with.
const (
	suggestionBacklog = 64
	parallelProofs    = 2
)

// Suggest implements wire.CacheServer.
func (n *node) Suggest(_ context.Context, request *wire.SuggestRequest) (*wire.SuggestResponse, error) {
	trees, ok := wire.UnpackDigests(request.GetDigests())
	if !ok {
		return nil, errMalformed
	}
	select {
	case n.suggestions <- &content.Upload{Trees: trees, Backdate: content.Period(request.GetBackdate())}:
	default:
	}
	return &wire.SuggestResponse{}, nil
}

// Mark implements wire.CachePeerServer.
func (n *node) Mark(_ context.Context, request *wire.MarkRequest) (*wire.MarkResponse, error) {
	trees, ok := wire.UnpackDigests(request.GetDigests())
	if !ok {
		return nil, errMalformed
	}
	n.blobs.Mark(content.Stamps(trees, content.Period(request.GetPeriod())))
	return &wire.MarkResponse{}, nil
}

// proveSuggestions marks the suggested trees that are whole, until ctx ends.
func (n *node) proveSuggestions(ctx context.Context) {
	var provers sync.WaitGroup
	defer provers.Wait()
	for range parallelProofs {
		provers.Go(func() {
			for {
				select {
				case <-ctx.Done():
					return
				case upload := <-n.suggestions:
					if err := n.cache.Mark(content.Backdated(ctx, upload.Backdate), upload.Trees); err != nil {
						slog.Debug("could not prove that trees are whole", "error", err)
					}
				}
			}
		})
	}
}
