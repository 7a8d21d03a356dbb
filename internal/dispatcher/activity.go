package dispatcher

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
)

// This file tells what builds have on builders, at a cost that follows what has changed, and not their number
// or their sizes.

// An activity is what a build's owners have heard of it.
type activity struct {
	active                   bool    // it is in board.active
	followed                 bool    // somebody watches its steps start
	repeat                   bool    // a new owner has heard nothing yet
	storing                  int     // during Activities
	unreported               []*task // that have started since the last tick, if it is followed
	toldRunning, toldStoring int
}

// addRunning changes the count of b's running steps.
func (bd *board) addRunning(b *build, change int) {
	b.running += change
	bd.noteActive(b)
}

func (bd *board) noteActive(b *build) {
	if !b.active && !b.foreign && !b.invoked {
		b.active, bd.active = true, append(bd.active, b)
	}
}

// noteStoring takes a task whose run has left its slots.
func (bd *board) noteStoring(t *task) {
	if t != nil && !t.listedStoring {
		t.listedStoring, bd.storing = true, append(bd.storing, t)
	}
}

// countStoring comes at each tick. Steps store for so short a time that this costs less than keeping the counts.
func (in *inspector) countStoring() {
	in.storing = slices.DeleteFunc(in.storing, func(t *task) bool {
		if t.listedStoring = t.state == running && len(t.attempts) > 0 && t.isStoring(); t.listedStoring {
			for b := range t.builds {
				b.storing++
				in.noteActive(b)
			}
		}
		return !t.listedStoring
	})
}

// Retell has the next Activities include a build.
func (in *inspector) Retell(buildID string) {
	if b := in.builds[buildID]; b != nil {
		b.repeat = true
		in.noteActive(b)
	}
}

// Follow has Activities tell of a build's steps, beginning with all that are running.
func (in *inspector) Follow(buildID string) {
	if b := in.builds[buildID]; b != nil {
		b.followed, b.unreported = true, slices.Collect(in.runningFor(buildID))
		in.noteActive(b)
	}
}

// Activities returns those that have changed since the last call, but for invocations'. Call it at each tick.
func (in *inspector) Activities() (changed []message.Activity) {
	in.countStoring()
	in.active = slices.DeleteFunc(in.active, func(b *build) bool {
		now := message.Activity{Build: b.id, Running: b.running, Storing: b.storing, Starts: b.takeStarts()}
		differs := now.Running != b.toldRunning || now.Storing != b.toldStoring || now.Starts != nil
		if !b.dropped && (b.repeat || differs) {
			changed = append(changed, now)
		}
		b.toldRunning, b.toldStoring, b.repeat, b.storing = now.Running, now.Storing, false, 0
		b.active = now.Storing > 0 // that count may fall unnoticed
		return !b.active
	})
	return changed
}

// takeStarts returns the steps that have started since the last call, and are still running.
func (b *build) takeStarts() (starts []*step.Start) {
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
