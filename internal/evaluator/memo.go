package evaluator

import (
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
		return m.warySeasonOf(request)
	}
	season := m.retained.SeasonOf(request.Period, request.AcceptedIndex)
	season.Brief, season.AllStamped = request.Brief, request.AllStamped
	return season
}

func (m *Memo) warySeasonOf(request *Request) retain.Season {
	season := m.retained.WarySeason(request.Period)
	season.Brief = request.Brief
	return season
}

// KeeperOfEnded returns one without a graph, which keeps content for as long as a build that has ended.
func (m *Memo) KeeperOfEnded(request *Request, sight step.Sight, loader *load.Loader, w retain.World) *retain.Keeper {
	return retain.NewKeeper(request.Recipe, m.warySeasonOf(request), sight, nil, loader, m.retained, w)
}
