package evaluator

import (
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

// RequestOf returns what the ledger's record of a build asks for.
func RequestOf(record *wire.Build) Request {
	asked := record.GetRequest()
	request := Request{
		Recipe: wire.ToRef(asked.GetRecipe()), Check: asked.GetCheck(), KeepGoing: asked.GetKeepGoing(),
		AcceptedIndex: record.GetAcceptedIndex(), Period: content.Period(record.GetAcceptedPeriod()), Images: map[string]content.Digest{},
	}
	if target := asked.GetTarget(); target != nil {
		request.Target = new(string(target))
	}
	for _, image := range record.GetImages() {
		request.Images[image.GetPlatform()] = wire.ToDigest(image.GetImage())
	}
	return request
}

// Wire returns the result as the ledger records it.
func (r Result) Wire() *wire.BuildResult {
	result := &wire.BuildResult{
		Outputs: wire.FromOutputs(r.Outputs), Failure: wire.FromFailure(r.Failure), Progress: r.Progress.Wire(), Matches: wire.FromRef(r.Matches),
	}
	for _, later := range r.LaterFailures {
		result.LaterFailures = append(result.LaterFailures, wire.FromFailure(later))
	}
	if proto.Size(result) > wire.MaxResultBytes {
		result.Outputs, result.Failure = nil, wire.FromFailure(wire.ResultTooLarge())
	}
	return result
}

// Wire returns the progress as clients get it.
func (p Progress) Wire() *wire.Progress {
	return &wire.Progress{Total: int64(p.Total), Ran: int64(p.Ran), Cached: int64(p.Cached)}
}
