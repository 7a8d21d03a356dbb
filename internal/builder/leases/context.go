package leases

import (
	"context"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Context returns the context for a lease's calls to the cache. While several cache nodes are silent, a step does not
// hold its slot for an input that the others lack: its build can make that again, or wait at no cost.
func Context(ctx context.Context, lease *wire.Lease) context.Context {
	if !lease.GetPresume() {
		return ctx
	}
	return content.WithPresumption(ctx, &content.Presumption{OnlyWide: true})
}
