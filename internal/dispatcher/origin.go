package dispatcher

import (
	"slices"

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
		for _, w := range t.waiters {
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
