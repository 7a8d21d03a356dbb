package state

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/wire"
)

// To wind up a failed build is to record what its unfinished steps have left. No client waits for that, so the ledger
// lists the builds for which it is owed, and any later leader does it.

// mostUnfinished steps of one build are recorded, which is as many as may fail.
const mostUnfinished = maxTold

// WindsUp reports whether the cluster's protocol has BuildWoundUp.
func (s *State) WindsUp() bool { return s.hasRulesOf(11) }

// Unwound returns what is known of the winding-up of the build with an accepted index, or nil if none is owed.
func (s *State) Unwound(acceptedIndex uint64) (*wire.BuildWoundUp, error) {
	value, err := s.disk.Get(numbered(disk.PrefixUnwound, acceptedIndex))
	if value == nil {
		return nil, err
	}
	return decodeRecord[wire.BuildWoundUp](s.disk, value)
}

// EachUnwound visits the accepted indexes of the builds that have yet to be wound up. Some may be forgotten.
func (s *State) EachUnwound(visit func(acceptedIndex uint64)) error {
	return s.eachNumbered(disk.PrefixUnwound, func(index uint64, _ []byte) error {
		visit(index)
		return nil
	})
}

func (s *State) keepsUnfinished(build *wire.Build) bool {
	return s.WindsUp() && build.GetResult().GetFailure() != nil
}

// beginWindingUp takes a copy of the record of a build that ends, which still has its told failures.
func (a *application) beginWindingUp(build *wire.Build) {
	if !a.keepsUnfinished(build) {
		return
	}
	result := build.GetResult()
	result.Failure = a.withAttempts(build, result.GetFailure())
	for i, later := range result.GetLaterFailures() {
		result.LaterFailures[i] = a.withAttempts(build, later)
	}
	build.UnfinishedSteps = withUnfinished(build, asUnfinished(build.GetToldFailures()))
	owed := &wire.BuildWoundUp{Id: build.GetId(), AcceptedIndex: build.GetAcceptedIndex()}
	a.write(numbered(disk.PrefixUnwound, owed.GetAcceptedIndex()), owed)
}

func (a *application) windUp(fact *wire.BuildWoundUp) Outcome {
	key := numbered(disk.PrefixUnwound, fact.GetAcceptedIndex())
	if fact.GetEvaluations() > 0 {
		a.write(key, fact)
		return Outcome{Verdict: Recorded}
	}
	a.batch.Delete(key)
	build := a.build(fact.GetId())
	if build.GetResult() == nil || build.GetAcceptedIndex() != fact.GetAcceptedIndex() {
		return Outcome{Verdict: Unknown}
	}
	return a.addUnfinished(build, fact.GetSteps())
}

// addUnfinished takes the record of a failed build.
func (a *application) addUnfinished(build *wire.Build, steps []*wire.UnfinishedStep) Outcome {
	all := withUnfinished(build, steps)
	if len(all) == len(build.GetUnfinishedSteps()) {
		return Outcome{Verdict: Repeated, Build: build}
	}
	build = shallowCopy(build)
	build.UnfinishedSteps = all
	return a.amendFinished(build)
}

// withUnfinished returns the unfinished steps of a failed build, and those of some more that it has no word of.
func withUnfinished(build *wire.Build, more []*wire.UnfinishedStep) []*wire.UnfinishedStep {
	all, known := slices.Clip(build.GetUnfinishedSteps()), map[string]bool{}
	known[string(build.GetResult().GetFailure().GetId())] = true
	for _, failure := range build.GetResult().GetLaterFailures() {
		known[string(failure.GetId())] = true
	}
	for _, unfinished := range all {
		known[string(unfinished.GetId())] = true
	}
	for _, unfinished := range more {
		if id := string(unfinished.GetId()); !known[id] && len(all) < mostUnfinished {
			all, known[id] = append(all, unfinished), true
		}
	}
	return all
}

// asUnfinished is for failures that came too late for a build's result, which lists their steps as unfinished.
func asUnfinished(failures []*wire.Failure) (steps []*wire.UnfinishedStep) {
	for _, f := range failures {
		if f.GetLog() != nil || len(f.GetFailedAttempts()) > 0 {
			steps = append(steps, &wire.UnfinishedStep{Id: f.GetId(), Log: f.GetLog(), FailedAttempts: f.GetFailedAttempts()})
		}
	}
	return steps
}
