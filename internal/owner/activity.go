package owner

import (
	"maps"
	"slices"

	"github.com/quarrylabs/quarry/internal/message"
)

// This file keeps what the cells say that builds have on their builders.

// Counts are a build's steps on builders, and those of them that have left their slots.
type Counts struct{ Running, Storing int }

// Counts returns what the cells have last said. That is a tick old at most.
func (b *Build) Counts() (sum Counts) {
	for _, counts := range b.inCells {
		sum.Running, sum.Storing = sum.Running+counts.Running, sum.Storing+counts.Storing
	}
	return sum
}

// Follow has the Recording hear of each step that starts from now on, and of those that are running.
func (b *Build) Follow() {
	if b.followed {
		return
	}
	b.followed = true
	for number := range b.owner.cells {
		b.followIn(number)
	}
}

func (b *Build) followIn(cell int) {
	outbox := b.owner.cells[cell].outbox()
	outbox.Followed = append(outbox.Followed, b.id)
}

// restateFollowed is for a new stream to a cell.
func (o *Owner) restateFollowed(cell int) {
	for _, id := range slices.Sorted(maps.Keys(o.builds)) {
		if b := o.builds[id]; b.followed {
			b.followIn(cell)
		}
	}
}

func (b *Build) hearActivity(cell int, activity message.Activity) {
	if missing := cell + 1 - len(b.inCells); missing > 0 {
		b.inCells = append(b.inCells, make([]Counts, missing)...)
	}
	if b.inCells[cell] = (Counts{activity.Running, activity.Storing}); b.changed != nil {
		b.changed()
	}
	if len(activity.Starts) > 0 {
		b.Recording.Started(activity.Starts)
	}
}
