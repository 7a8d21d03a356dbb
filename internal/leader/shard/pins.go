package shard

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/evaluator/load"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Renew stamps all that is left of what a pin keeps, and returns the pin as it then is. It is for the leader's Shard.
func (s *Shard) Renew(ctx context.Context, runtime Runtime, pin *wire.Pin) (*wire.Pin, error) {
	ledger, memo := s.config.Ledger, s.Memo()
	w := &world{runtime, ledger, &Evaluation{shard: s}}
	period, promised := ledger.Period(), []content.Node{pin.Node()}
	var others []content.Node
	if pin = proto.CloneOf(pin); pin.GetBuild() != "" {
		record, err := ledger.Build(pin.GetBuild())
		if err != nil || record.GetResult() == nil {
			pin.Period = record.GetAcceptedPeriod()
			return pin, err
		}
		promised = nil
		for _, output := range wire.ToOutputs(record.GetResult().GetOutputs()) {
			promised = append(promised, output.Node)
		}
		// A view of its own displaces none that users are asking about.
		others, err = query.NewView(evaluator.RequestOf(record), query.EndingOf(record), memo, w).Contents(ctx, record)
		if load.IgnoreMissing(err) != nil && !errors.Is(err, query.ErrIncomplete) {
			return nil, err
		}
	}
	size, gone, err := memo.Keep(ctx, w, period, slices.Concat(promised, others))
	pin.Period, pin.Size = uint32(period), &size
	pin.Lost = slices.ContainsFunc(promised, func(node content.Node) bool { return gone[node.Ref] })
	return pin, err
}
