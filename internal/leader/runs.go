package leader

import (
	"cmp"
	"slices"
)

// Neighbouring builds inherit the same rebuilds, and each evaluator that meets one identifies all its steps. So on a
// busy farm, builds go to as few evaluators as have time, in runs. See journal/following.md.

const (
	runBuilds = 100
	// An evaluator keeps the next run too, unless it holds about mostAhead builds more than another. One that takes over
	// must identify all that has been rebuilt meanwhile, and the loss of one repeats all its evaluations.
	mostAhead = 4 * runBuilds
)

// runs says which of two equally fit evaluators gets a build.
type runs struct {
	left int // builds of the present run
	// order begins with the evaluator of that run, and goes on with those of earlier ones, which know most of its
	// builds. Any that has only helped out comes last.
	order []*Evaluator
}

// compareRuns prefers neither on a calm farm, where spreading the builds keeps all memo caches warm for a failover.
func (l *Leader) compareRuns(a, b *Evaluator) int {
	r := &l.runs
	if !l.IsBusy() {
		return 0
	}
	if r.left == 0 && len(a.builds)/mostAhead != len(b.builds)/mostAhead {
		return cmp.Compare(len(a.builds), len(b.builds))
	}
	return cmp.Compare(uint(slices.Index(r.order, a)), uint(slices.Index(r.order, b))) // an absent one comes last
}

// note says that an evaluator has got a build.
func (r *runs) note(e *Evaluator) {
	if r.left == 0 {
		r.left, r.order = runBuilds, slices.Insert(slices.DeleteFunc(r.order, func(o *Evaluator) bool { return o == e }), 0, e)
	} else if !slices.Contains(r.order, e) {
		r.order = append(r.order, e)
	}
	r.left--
}
