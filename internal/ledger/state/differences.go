package state

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A rerun's outcome cannot be derived again, and the next may agree with the trace. So a build's record holds its differences.

const (
	// maxDifferences is as many failures as a build reports.
	maxDifferences = 1000
	// maxDescribed keeps the record small, which is written again for each difference.
	maxDescribed = 100
)

func nameConflict(entry step.ID, rejected []content.Entry) []byte {
	outputs := sumOutputs(rejected)
	return slices.Concat(entry[:], outputs[:])
}

// noteDifference tells the builds that waited for a rerun of its conflict, which another may have come to before.
func (a *application) noteDifference(origin *wire.Origin, conflict []byte, message string) {
	for _, id := range origin.GetBuilds() {
		build := a.build(id)
		known := slices.ContainsFunc(build.GetDifferences(), func(d *wire.Difference) bool {
			return bytes.Equal(d.GetId(), origin.GetId()) && bytes.Equal(d.GetStep(), origin.GetStep()) && bytes.Equal(d.GetConflict(), conflict)
		})
		if build == nil || build.GetResult() != nil || known || len(build.GetDifferences()) >= maxDifferences {
			continue
		}
		difference := &wire.Difference{Id: origin.GetId(), Step: origin.GetStep(), Conflict: conflict}
		if len(build.GetDifferences()) < maxDescribed {
			difference.Message = message
		}
		build = proto.CloneOf(build)
		build.Differences = append(build.Differences, difference)
		a.putUnfinished(build)
	}
}

// failForDifferences adds to a check's result the differences that its last evaluation did not meet.
func failForDifferences(build *wire.Build) {
	if !build.GetRequest().GetCheck() || len(build.GetDifferences()) == 0 {
		return
	}
	result, reported := proto.CloneOf(build.GetResult()), map[step.ID]bool{}
	for _, failure := range wire.ToFailures(result) {
		reported[failure.ID] = reported[failure.ID] || failure.Name == step.Nondeterministic
	}
	for _, difference := range build.GetDifferences() {
		failure := difference.Failure()
		switch {
		case reported[failure.ID]:
		case result.GetFailure() == nil:
			result.Outputs, result.Failure = nil, wire.FromFailure(failure)
		case build.GetRequest().GetKeepGoing():
			result.LaterFailures = append(result.LaterFailures, wire.FromFailure(failure))
		}
		reported[failure.ID] = true
	}
	build.Result = result
}

// CameTo says whether a run for the build came to the conflict.
func CameTo(build *wire.Build, conflict *wire.Conflict) bool {
	name := nameConflict(wire.ToDigest(conflict.GetId()), wire.ToOutputs(conflict.GetRejected()))
	return conflict.GetOrigin().GetBuild() == build.GetId() ||
		slices.ContainsFunc(build.GetDifferences(), func(d *wire.Difference) bool { return bytes.Equal(d.GetConflict(), name) })
}
