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

func (m *Memo) retentionOf(request *Request) retain.Retention {
	if request.Restored {
		return m.untrustingRetentionOf(request)
	}
	retention := m.retained.RetentionOf(request.Period, request.AcceptedIndex)
	retention.Brief, retention.AllStamped, retention.ReadsBack = request.Brief, request.AllStamped, request.MayHaveBucket
	return retention
}

func (m *Memo) untrustingRetentionOf(request *Request) retain.Retention {
	retention := m.retained.UntrustingRetention(request.Period)
	retention.Brief, retention.ReadsBack = request.Brief, request.MayHaveBucket
	return retention
}

// KeeperOfEnded returns one without a graph, which keeps content for as long as a build that has ended.
func (m *Memo) KeeperOfEnded(request *Request, sight step.Sight, loader *load.Loader, w retain.World) *retain.Keeper {
	return retain.NewKeeper(request.Recipe, m.untrustingRetentionOf(request), sight, nil, loader, m.retained, w)
}
