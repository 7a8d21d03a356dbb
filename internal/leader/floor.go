package leader

import (
	"maps"
	"slices"

	"github.com/quarrylabs/quarry/internal/wire"
)

// A build goes by the step.Floor from before its acceptance, or its last lapse. One that has an outdated image, and is
// older than the floor, is therefore given a lapse of no entry.

// heedFloor applies the ledger's floor to every unfinished build.
func (l *Leader) heedFloor() {
	for _, id := range slices.Sorted(maps.Keys(l.builds)) {
		for _, image := range l.builds[id].Record.GetImages() {
			l.liftToFloor(l.builds[id], image)
		}
	}
}

// restarted gives a build another image. An evaluation that lacks the floor ends before it can hear of that.
func (l *Leader) restarted(b *Build, image *wire.PlatformImage) {
	l.liftToFloor(b, image)
	b.pin(image)
}

func (l *Leader) liftToFloor(b *Build, image *wire.PlatformImage) {
	floor := l.config.Ledger.Floor()
	lacks := max(b.Record.GetAcceptedIndex(), b.Record.GetLapsedIndex()) < floor.Index
	if lacks && floor.Outdates(wire.ToDigest(image.GetImage())) && !b.finishing && !b.lapsing {
		l.lapse(b, nil)
	}
}
