// Package standin has builders and clients that cost so little that one machine can load real schedulers as a whole
// farm would. Each has its own connections and speaks the real protocol. A builder waits out each step's duration, but
// starts no process, and stores only what schedulers read. So figures that come of them say nothing of builders, of
// clients or of the cache. See journal/stand-ins.md.
package standin

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Result is what a step would have come to.
type Result struct {
	Takes                  time.Duration
	Outputs                []content.Entry
	Listing                []byte // of an action's outputs
	InputFiles, InputBytes int64
	// Stored are the outputs that really go to the cache, from Bundle.
	Stored []content.Ref
	Bundle content.Bundle
}

// A Tool works out a step's result, without waiting for its duration.
type Tool func(context.Context, *wire.Lease) (*Result, error)

// A Fleet is the builders in one process. They share one client of the cache.
type Fleet struct {
	Store content.Store

	definition *cluster.Definition
	receipts   atomic.Pointer[[]*wire.Receipt] // for results that store nothing
	ctx        context.Context
	stop       context.CancelFunc
	running    sync.WaitGroup
}

// NewFleet returns one without builders, for the cluster whose authority is in a file.
func NewFleet(authorityFile string) (*Fleet, error) {
	definition, err := cluster.LoadDefinition(authorityFile)
	if err != nil {
		return nil, err
	}
	config, err := definition.Node(trust.Identity{Name: "stand-ins", Role: trust.RoleBuilder})
	if err != nil {
		return nil, err
	}
	store, err := cache.NewClient(config.Credential, config.Caches, time.Minute)
	if err != nil {
		return nil, err
	}
	f := &Fleet{Store: store, definition: definition}
	f.ctx, f.stop = context.WithCancel(context.Background())
	f.running.Go(func() { <-f.ctx.Done(); store.Close() })
	return f, nil
}

// Add starts a builder, with a credential of its own. It runs until Close.
func (f *Fleet) Add(name string, slots int, tool Tool) error {
	config, err := f.definition.Node(trust.Identity{Name: name, Role: trust.RoleBuilder})
	if err != nil {
		return err
	}
	link, err := failover.Follow(config.Credential, config.Schedulers)
	if err != nil {
		return err
	}
	f.running.Go(func() {
		defer link.Close()
		newBuilder(f, slots, tool).attend(link)
	})
	return nil
}

// Close drops every builder, as if its machine had gone.
func (f *Fleet) Close() {
	f.stop()
	f.running.Wait()
}

// store uploads what a result really has. One that has nothing gets the receipts of an earlier upload, unless the
// leader has called those stale.
func (f *Fleet) store(ctx context.Context, result *Result, stale bool) ([]*wire.Receipt, error) {
	bundle, roots := &result.Bundle, result.Stored
	if len(roots) == 0 {
		if receipts := f.receipts.Load(); receipts != nil && !stale {
			return *receipts, nil
		}
		blob := content.BytesBlob([]byte("for the receipts of stand-ins\n"))
		bundle, roots = new(content.Bundle), []content.Ref{blob.Ref}
		bundle.Add(blob)
	}
	upload, err := f.Store.Upload(ctx, bundle, roots)
	if err != nil {
		return nil, err
	}
	receipts := wire.FromReceipts(upload.Receipts)
	if len(result.Stored) == 0 {
		f.receipts.Store(&receipts)
	}
	return receipts, nil
}
