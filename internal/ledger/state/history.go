package state

import (
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/wire"
)

// EachBuild visits every build's record in no order, until visit returns an error.
// A build that ends meanwhile may be visited twice, the second time with its result.
func (s *State) EachBuild(visit func(*wire.Build) error) error {
	for _, prefix := range []byte{disk.PrefixUnfinished, disk.PrefixFinished} {
		err := s.disk.ScanPrefix(prefix, func(_, value []byte) error {
			build, err := decodeRecord[wire.Build](s.disk, value)
			if err != nil || s.isForgotten(build) {
				return err
			}
			return visit(build)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *application) time(fact *wire.BuildTimed) Outcome {
	return a.attach(fact.GetId(), fact.GetTimeline(), func(build *wire.Build) **wire.Ref { return &build.Timeline })
}

func (a *application) list(fact *wire.BuildListed) Outcome {
	return a.attach(fact.GetId(), fact.GetListing(), func(build *wire.Build) **wire.Ref { return &build.Listing })
}

// attach sets a field of a finished build's record, unless it is set.
func (a *application) attach(id string, ref *wire.Ref, field func(*wire.Build) **wire.Ref) Outcome {
	build := a.build(id)
	switch {
	case build.GetResult() == nil:
		return Outcome{Verdict: Unknown}
	case *field(build) != nil:
		return Outcome{Verdict: Repeated, Build: build}
	}
	build = proto.CloneOf(build)
	*field(build) = ref
	return a.amendFinished(build)
}

func (a *application) amendFinished(build *wire.Build) Outcome {
	put(a, disk.PrefixFinished, a.builds, build.GetId(), build)
	a.finished = append(a.finished, build.GetId())
	return Outcome{Verdict: Recorded, Build: build}
}
