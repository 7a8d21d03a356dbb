package dispatcher

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/step"
)

// This file tells what builds have on builders, at a cost that follows what has changed and not their sizes.

// noteStoring takes a task whose run has left its slots.
func (bd *board) noteStoring(t *task) {
	if t != nil && !t.listedStoring {
		t.listedStoring, bd.storing = true, append(bd.storing, t)
	}
}

// CountStoring returns, by build, how many of the steps that Running counts have left their slots.
// Call it at each tick. Steps store for so short a time that this costs less than keeping a count in each build.
func (in *inspector) CountStoring() map[string]int {
	counts := map[*build]int{}
	in.storing = slices.DeleteFunc(in.storing, func(t *task) bool {
		if t.listedStoring = t.state == running && len(t.attempts) > 0 && t.isStoring(); t.listedStoring {
			for b := range t.builds {
				counts[b] += count(!b.dropped)
			}
		}
		return !t.listedStoring
	})
	byID := make(map[string]int, len(counts))
	for b, steps := range counts {
		byID[b.id] += steps
	}
	return byID
}

// Follow has TakeStarts tell of a build's steps, beginning with all that are running.
func (in *inspector) Follow(buildID string) {
	if b := in.builds[buildID]; b != nil {
		b.followed, b.unreported = true, slices.Collect(in.runningFor(buildID))
	}
}

// TakeStarts returns the steps that have started for a followed build since the last call, and are still running.
func (in *inspector) TakeStarts(buildID string) (starts []*step.Start) {
	b := in.builds[buildID]
	for _, t := range b.unreported {
		if t.state != running || t.run == nil {
			continue
		}
		if t.start == nil || t.start.Builder != t.run.Builder {
			t.start = &step.Start{ID: t.id, Builder: t.run.Builder}
		}
		starts = append(starts, t.start)
	}
	b.unreported = nil
	return starts
}
