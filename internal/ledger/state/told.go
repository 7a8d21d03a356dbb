package state

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// maxTold is as many failures as end a build.
	maxTold = 1000
	// A record is written again for each fact. So past toldBytes, it takes only the start of each message.
	toldBytes, shortMessageBytes = 512 << 10, 256
)

// HasTold reports whether a FailuresTold with that failure would add nothing to a build's record.
func HasTold(build *wire.Build, failure *wire.Failure) bool {
	told := build.GetToldFailures()
	return build == nil || build.GetResult() != nil || len(told) >= maxTold ||
		slices.ContainsFunc(told, func(f *wire.Failure) bool { return bytes.Equal(f.GetId(), failure.GetId()) })
}

func (a *application) noteTold(fact *wire.FailuresTold) Outcome {
	build := a.build(fact.GetBuild())
	if build == nil || build.GetResult() != nil {
		return Outcome{Verdict: Unknown}
	}
	build = proto.CloneOf(build)
	size := proto.Size(build)
	for _, failure := range fact.GetFailures() {
		if HasTold(build, failure) {
			continue
		}
		if size += proto.Size(failure); size > toldBytes {
			failure = proto.CloneOf(failure)
			failure.Message, failure.Observed = []byte(step.Shorten(string(failure.GetMessage()), shortMessageBytes)), nil
		}
		build.ToldFailures = append(build.ToldFailures, failure)
	}
	return put(a, disk.PrefixUnfinished, a.builds, build.GetId(), build)
}
