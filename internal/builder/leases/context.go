package leases

import (
	"context"

	"github.com/quarrylabs/quarry/internal/content"
)

// Reading returns the context for one read from the cache. Any goroutine may call it.
//
// While the leader says that several cache nodes are silent, a step does not hold its slot for an input that the others
// lack. Its build can make that again, or wait at no cost.
func (t *Table) Reading(ctx context.Context) context.Context {
	return content.WithPresumption(ctx, &content.Presumption{OnlyWideWhile: t.cacheInDoubt.Load})
}
