package scheduler

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/wire"
)

// isAllHits evaluates a build that has not been accepted, up to its first miss, and records nothing. It takes the
// farm's images. Like any question it waits its turn for as long as its caller does.
func (s *scheduler) isAllHits(ctx context.Context, accepted *wire.BuildAccepted, images []*wire.PlatformImage) bool {
	request := accepted.GetRequest()
	record := &wire.Build{
		Id:      fmt.Sprintf("%x %#v", request.GetRecipe().GetDigest(), request.GetTarget()),
		Request: request, Images: slices.Concat(images, accepted.GetImages()), AcceptedIndex: math.MaxUint64,
	}
	return !request.GetCheck() && s.query(ctx, record, func(v *query.View) error { return v.RequireHits(ctx) }) == nil
}
