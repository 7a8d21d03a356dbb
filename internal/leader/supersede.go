package leader

import (
	"cmp"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A group is the builds of one user that supersede each other.
type group struct{ user, name string }

func (b *Build) group() group { return group{b.User(), string(b.Record.GetRequest().GetSupersede())} }

// PlaceInGroup orders the builds of a group. All those of one command have the place of its first.
func PlaceInGroup(build *wire.Build) uint64 {
	return cmp.Or(build.GetPlaceInGroup(), build.GetAcceptedIndex())
}

func (b *Build) isLaterThan(other *Build) bool {
	byPlace := cmp.Compare(PlaceInGroup(b.Record), PlaceInGroup(other.Record))
	return cmp.Or(byPlace, cmp.Compare(b.handle(), other.handle())) > 0
}

// supersede cancels the earlier of b and its group's latest build. That is proposed before the later one can end. So if
// the term ends first, both are still unfinished, and the next leader does the same.
func (l *Leader) supersede(b *Build) {
	if b.group().name == "" {
		return
	}
	earlier, later := l.latest[b.group()], b
	if earlier != nil && earlier.isLaterThan(later) {
		earlier, later = later, earlier
	}
	if l.latest[b.group()] = later; earlier != nil {
		l.fail(earlier, step.Fail(step.Cancelled, "superseded by build %s", later.Record.GetId()))
	}
}
