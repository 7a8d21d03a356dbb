package evaluator

import (
	"context"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/evaluator/load"
	"github.com/quarrylabs/quarry/internal/evaluator/retain"
	"github.com/quarrylabs/quarry/internal/evaluator/reuse"
	"github.com/quarrylabs/quarry/internal/step"
)

// A Memo is the memo cache that a scheduler's builds and queries share. It is
// safe for concurrent use, and forgetting any of it costs only time.
type Memo struct {
	Graphs   *graph.Memo
	Matches  *reuse.Memo
	Fetches  load.Claims
	retained *retain.Memo
}

// NewMemo returns a Memo that holds about limit bytes at most.
func NewMemo(limit int64) *Memo {
	graphs := graph.NewMemo(limit)
	return &Memo{Graphs: graphs, Matches: reuse.NewMemo(limit / 8), retained: retain.NewMemo(limit/8, graphs)}
}

// DoubtCache makes nothing that was learnt about the cache or the trace count
// until it is seen again. Call it whenever the cache may have lost something.
func (m *Memo) DoubtCache() { m.Graphs.Doubt() }

func (m *Memo) seasonOf(request *Request) retain.Season {
	if request.Restored {
		return m.retained.WarySeason(request.Period)
	}
	return m.retained.SeasonOf(request.Period, request.AcceptedIndex)
}

// RetainEntries keeps what entries refer to for as long as a build that has ended, and returns what is no longer whole.
func (m *Memo) RetainEntries(
	ctx context.Context, request *Request, entries []*step.Entry, loader *load.Loader, world retain.World,
) (gone map[content.Ref]bool, err error) {
	if request.Period == 0 && !request.Restored {
		return nil, nil
	}
	return retain.NewKeeper(request.Recipe, m.retained.WarySeason(request.Period), nil, loader, m.retained, world).Entries(ctx, entries)
}

// RetainReports is RetainEntries for their reports. It returns those of each entry, or zero if they are gone.
func (m *Memo) RetainReports(
	ctx context.Context, request *Request, entries []*step.Entry, loader *load.Loader, world retain.World,
) ([]content.Ref, error) {
	season := m.retained.WarySeason(request.Period)
	return retain.NewKeeper(request.Recipe, season, nil, loader, m.retained, world).Reports(ctx, entries)
}

// Keep retains trees as for a build that was accepted in the period. It returns their bytes, and what is not whole.
func (m *Memo) Keep(
	ctx context.Context, world interface {
		load.World
		retain.World
	}, period content.Period, roots []content.Node,
) (bytes int64, gone map[content.Ref]bool, err error) {
	g := graph.New(graph.Config{Room: world.Room()}, m.Graphs) // only for its working set
	defer g.Close()
	loader, season := load.New(g, &m.Fetches, world), m.retained.WarySeason(period)
	return retain.NewKeeper(content.Ref{}, season, nil, loader, m.retained, world).Trees(ctx, roots)
}
