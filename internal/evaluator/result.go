package evaluator

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/wire"
)

// Wire returns the result as the ledger records it. It always fits in a fact, or the build could not end.
func (r Result) Wire() *wire.BuildResult {
	result := &wire.BuildResult{
		Outputs: wire.FromOutputs(r.Outputs), Failure: wire.FromFailure(r.Failure), Progress: r.Progress.Wire(), Matches: wire.FromRef(r.Matches),
	}
	for _, later := range r.LaterFailures {
		result.LaterFailures = append(result.LaterFailures, wire.FromFailure(later))
	}
	for _, platform := range slices.Sorted(maps.Keys(r.Images)) {
		image := r.Images[platform]
		result.Images = append(result.Images, &wire.PlatformImage{Platform: platform, Image: image[:]})
	}
	if proto.Size(result) > wire.MaxResultBytes {
		result.Outputs, result.Failure, result.LaterFailures = nil, wire.FromFailure(wire.ResultTooLarge()), nil
	}
	return result
}

// Wire returns the progress as clients get it.
func (p Progress) Wire() *wire.Progress {
	return &wire.Progress{Total: int64(p.Total), Ran: int64(p.Ran), Cached: int64(p.Cached)}
}
