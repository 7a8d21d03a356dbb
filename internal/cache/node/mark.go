package node

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Marks only save time, so a node drops the suggestions that it cannot keep up with.
const (
	suggestionBacklog = 64
	parallelProofs    = 2
	proofPatience     = 30 * time.Second
)

// Mark implements wire.CacheServer.
func (n *node) Mark(_ context.Context, request *wire.MarkRequest) (*wire.MarkResponse, error) {
	trees, ok := wire.UnpackDigests(request.GetDigests())
	if !ok {
		return nil, errMalformed
	}
	select {
	case n.suggestions <- trees:
	default:
	}
	return &wire.MarkResponse{}, nil
}

// Vouch implements wire.CachePeerServer.
func (n *node) Vouch(_ context.Context, request *wire.VouchRequest) (*wire.VouchResponse, error) {
	trees, ok := wire.UnpackDigests(request.GetDigests())
	if !ok {
		return nil, errMalformed
	}
	n.blobs.Mark(content.Stamps(trees, content.Period(request.GetPeriod())))
	return &wire.VouchResponse{}, nil
}

// proveSuggestions marks the suggested trees that are whole, until ctx ends.
func (n *node) proveSuggestions(ctx context.Context, credential trust.Credential) error {
	// An old list can only make a blob look missing, which costs a mark.
	client, err := cache.Follow(credential, n.roster, func(context.Context) error { return nil }, proofPatience)
	if err != nil {
		return err
	}
	defer client.Close()
	var provers sync.WaitGroup
	defer provers.Wait()
	for range parallelProofs {
		provers.Go(func() {
			for {
				select {
				case <-ctx.Done():
					return
				case trees := <-n.suggestions:
					if err := client.Mark(ctx, trees); err != nil {
						slog.Debug("could not prove that trees are whole", "error", err)
					}
				}
			}
		})
	}
	return nil
}
