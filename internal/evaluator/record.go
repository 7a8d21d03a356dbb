package evaluator

import (
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// RequestOf returns what the ledger's record of a build asks for.
func RequestOf(record *wire.Build) Request {
	asked := record.GetRequest()
	request := Request{
		Recipe: wire.ToRef(asked.GetRecipe()), Check: asked.GetCheck(), KeepGoing: asked.GetKeepGoing(),
		AcceptedIndex: record.GetAcceptedIndex(), Period: content.Period(record.GetAcceptedPeriod()), Images: map[string]content.Digest{},
		Restored: record.GetRestored(), LapsedIndex: record.GetLapsedIndex(),
		Brief: record.GetKeptFor() > 0, AllStamped: record.GetAllStamped(),
	}
	if target := asked.GetTarget(); target != nil {
		request.Target = new(string(target))
	}
	if told := record.GetToldFailures(); len(told) > 0 {
		request.ReportedFailures = map[step.ID]bool{}
		for _, failure := range told {
			request.ReportedFailures[wire.ToDigest(failure.GetId())] = true
		}
	}
	for _, image := range record.GetImages() {
		// An unfinished build takes no result of builders that are too old to join. It waits for the next image.
		digest := wire.ToDigest(image.GetImage())
		if record.GetResult() != nil || step.BehaviourOf(digest) >= step.LastBehaviour {
			request.Images[image.GetPlatform()] = digest
		}
	}
	return request
}
