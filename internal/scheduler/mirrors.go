package scheduler

import (
	"context"

	"github.com/quarrylabs/quarry/internal/mirror"
	"github.com/quarrylabs/quarry/internal/wire"
)

// setFetchFrom returns once the ledger has the list for good, and no cell can lease a fetch under another.
func (t *term) setFetchFrom(ctx context.Context, prefixes []string) error {
	if _, err := mirror.ParsePrefixes(prefixes); err != nil {
		return invalid(err)
	}
	fact := &wire.Fact{Kind: &wire.Fact_FetchAllowed{FetchAllowed: &wire.FetchAllowed{Prefixes: prefixes}}}
	if err := t.record(ctx, fact); err != nil {
		return err
	}
	return t.awaitCells(ctx)
}
