package scheduler

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/wire"
)

// hitsPatience bounds what looking at a build adds to the time of its refusal.
const hitsPatience = 10 * time.Second

// isAllHits evaluates a build that has not been accepted, and records nothing. In doubt it says no.
func (s *scheduler) isAllHits(ctx context.Context, accepted *wire.BuildAccepted) bool {
	ctx, cancel := context.WithTimeout(ctx, hitsPatience)
	defer cancel()
	request, images := accepted.GetRequest(), slices.Concat(s.ledger.State().Images(), accepted.GetImages())
	record := &wire.Build{
		Id:      fmt.Sprintf("%x %#v", request.GetRecipe().GetDigest(), request.GetTarget()),
		Request: request, Images: images, AcceptedIndex: math.MaxUint64,
	}
	return !request.GetCheck() && s.query(ctx, record, func(v *query.View) error { return v.RequireHits(ctx) }) == nil
}
