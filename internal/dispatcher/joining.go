package dispatcher

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/step"
)

// Nearly all wants come from builds that inherit a rebuild, and the builds of one scheduler share one step.Task for
// each step. So a want is first looked up by that pointer, which reads neither the identity nor the command.
// Invariant: the task that bySpec gives has not ended, and that very step.Task has passed refusal.

// maxSpecs bounds what a task keeps alive if its builds share nothing, as when each has another name for the step.
const maxSpecs = 8

// noteSpec follows a join.
func (bd *board) noteSpec(t *task, spec *step.Task) {
	// A step that only one build wants is not worth an entry.
	if t.needed > 1 && !t.rerun && t.fetch == nil && len(t.specs) < maxSpecs && !slices.Contains(t.specs, spec) {
		bd.bySpec[spec], t.specs = t, append(t.specs, spec)
	}
}

func (bd *board) forgetSpecs(t *task) {
	for _, spec := range t.specs {
		delete(bd.bySpec, spec)
	}
	t.specs = nil
}

// recognize returns for each want the task that a build can simply wait for, or nil.
// Its loops are short and apart, so that the processor overlaps their cache misses.
func (bd *board) recognize(wants []step.Want) []*task {
	known := make([]*task, len(wants))
	for i, want := range wants {
		known[i] = bd.bySpec[want.Task]
	}
	var checked *pool
	for i, t := range known {
		switch {
		case t == nil:
		case t.pool == checked:
		case bd.Fleet.Knows(t.pool.Platform.Name):
			checked = t.pool
		default: // see refusesPlatform
			known[i] = nil
		}
	}
	return known
}
