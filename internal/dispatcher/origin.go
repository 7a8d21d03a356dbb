package dispatcher

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// originNow says whom a repeated run is for, in case its result becomes a conflict:
// the builds that its lease names, and those that wait for it now.
func (a *attempt) originNow() *wire.Origin {
	const nameBytes = 1024 // facts must stay small
	origin, builds := &wire.Origin{Step: a.origin.GetStep()}, slices.Clone(a.origin.GetBuilds())
	if t := a.task; t != nil && t.spec != nil {
		origin.Step = []byte(step.Shorten(t.spec.Name, nameBytes))
		for _, w := range t.waiters() {
			if !w.build.dropped {
				builds = append(builds, w.build.id)
			}
		}
	}
	if origin.Build = a.origin.GetBuild(); origin.GetBuild() == "" && len(builds) > 0 {
		origin.Build = builds[0]
	}
	if slices.Sort(builds); a.key.rerun {
		origin.Builds, origin.Id = slices.Compact(builds), slices.Clone(a.key.id[:])
	}
	return origin
}

// joiners returns the builds that wait for a rerun, and that origin does not name.
func (a *attempt) joiners(origin *wire.Origin) []string {
	if !a.key.rerun {
		return nil
	}
	named := slices.Sorted(slices.Values(origin.GetBuilds()))
	return slices.DeleteFunc(a.originNow().GetBuilds(), func(build string) bool {
		_, found := slices.BinarySearch(named, build)
		return found
	})
}

// tellJoiners completes the origin that the builder has, so that the next leader knows whom a difference fails.
func (ep *epoch) tellJoiners(a *attempt, known *wire.Origin) {
	if builds := a.joiners(known); len(builds) > 0 {
		outbox := ep.Fleet.Outbox(a.builder)
		a.origin, outbox.Joiners = a.originNow(), append(outbox.Joiners, &wire.Joiners{Name: a.name.wire(), Builds: builds})
	}
}

// recordForJoiners proposes a differing result again if builds have joined while it was on its way. None may hear of it before the ledger does.
func (rc *recorder) recordForJoiners(a *attempt, fact *wire.Fact, entry *step.Entry) bool {
	result := fact.GetStepSucceeded()
	if entry == nil || a.key.tentative || len(a.joiners(result.GetOrigin())) == 0 ||
		entry.Admits(wire.ToOutputs(result.GetEntry().GetOutputs())) {
		return false
	}
	result = proto.CloneOf(result)
	result.Origin.Builds = a.originNow().GetBuilds()
	rc.proposeResult(a, result)
	return true
}
