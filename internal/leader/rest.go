package leader

import (
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/leader/shard"
)

// Steps of an earlier leader, or of a superseded build, are spared until those who may want them have come to rest.
// A build whose wants do not all fit gets there only as steps end, which may be those very steps.

// roomPatience is how long such a build is waited for. After that, only the adopted steps that nobody has asked
// for are spared.
const roomPatience = 10 * time.Second

// lacksRoom reports whether b has more to state, and is waiting for memory on its evaluator or here.
func (b *Build) lacksRoom() bool {
	return !b.Status.Rested && (b.Status.Activity == shard.Resting || b.Status.Activity == shard.AwaitingMemory)
}

func (l *Leader) rested(b *Build) {
	l.heard(b)
	l.Dispatcher.Rested(b.Record.GetId())
}

// stopAwaitingRest comes at each tick.
func (l *Leader) stopAwaitingRest() {
	if l.now%time.Second != 0 {
		return
	}
	overdue := map[string]*Build{}
	for id, b := range l.builds {
		if b.lacksRoom() {
			if b.heldBack += time.Second; b.heldBack == roomPatience {
				overdue[id] = b
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(overdue)) {
		b, unheard := overdue[id], overdue[id].unheard
		if l.rested(b); unheard {
			b.unstated = true
			l.unstated++
		}
	}
}
