package leader

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/evaluator/shard"
)

// This file takes builds from an evaluator whose stream is open. A build that moves is evaluated again, on a colder
// memo cache, and states all its wants again. Under overload that makes the next evaluator slow, and then the cells.
// So only death takes many builds at once. From one that lives, each goes to a scheduler that has time, or stays.
// See journal/moving-builds.md.

const (
	// fewBuilds are too few to overload the schedulers that take them.
	fewBuilds = 16
	// maxStandstill is how long one may get nowhere before it counts as dead, though its process speaks. It is far above
	// any stall of a full one, and leaves its builds most of the minute in which they must go on.
	maxStandstill = 20 * time.Second
)

// rescue is for an evaluator whose trouble has used up its patience. It reports whether it has dismissed it.
func (l *Leader) rescue(e *Evaluator) (dismissed bool) {
	if len(e.builds) == 0 || l.isOnlyLate(e) {
		return false
	}
	dead := e.silentFor >= e.patience()-troubleAfter || l.standstill(e) >= maxStandstill
	if !dead && len(e.builds) > fewBuilds {
		l.passOn(e, fewBuilds, (*Build).movesCheaply)
		l.passOn(e, fewBuilds, func(*Build) bool { return true }) // or the others would keep it from being dismissed
		return false
	}
	if e.probation > 0 {
		e.relapses = min(e.relapses+1, maxRelapses)
	}
	e.trouble, e.probation = maxTrouble, probation
	l.dismiss(e)
	return true
}

// movesCheaply is false for a check, whose reruns would be repeated, and for a build that has left a follower before,
// since the cause may be its own.
func (b *Build) movesCheaply() bool { return !b.moved && !b.isCheck() }

func (b *Build) isCheck() bool { return b.Record.GetRequest().GetCheck() }

// shed passes on what the leader took in a rush, or had as a follower.
func (l *Leader) shed(own *Evaluator) {
	rests := func(b *Build) bool { return b.Status.Rested && b.Status.Activity == shard.Resting && !b.isCheck() }
	l.passOn(own, ownBuilds, rests)
}

// passOn moves some builds for as long as others have time, until so many are left.
// The youngest go first: they have longest to run.
func (l *Leader) passOn(from *Evaluator, left int, may func(*Build) bool) {
	if len(from.builds) <= left || len(l.unassigned) > 0 {
		return
	}
	for _, b := range slices.Backward(from.sorted()) {
		if !may(b) || b.homeOnly || b.finishing {
			continue
		}
		// Half of the processors stay free for new builds.
		hasRoom := func(e *Evaluator) bool { return 2*e.starting < e.load.Processors }
		// An evaluator that has given up on this build may still take the next.
		if len(from.builds) <= left || !l.move(b, hasRoom) && b.gaveUp.by == nil {
			return
		}
	}
}

// relieve moves a stalled build to an evaluator that has time for it.
func (l *Leader) relieve(b *Build) {
	if b.Status.Activity == shard.AwaitingLedger || b.movesCheaply() {
		l.move(b, func(*Evaluator) bool { return true })
	}
}

// move gives a build to the best other evaluator that has time and passes a test. It reports whether there is one.
func (l *Leader) move(b *Build, may func(*Evaluator) bool) bool {
	e := l.choose(b, func(e *Evaluator) bool { return e != b.evaluator && e.hasTime() && b.gaveUp.by[e] == 0 && may(e) })
	if e != nil {
		b.moved = b.moved || !b.evaluator.own
		b.release()
		l.assign(b, e)
	}
	return e != nil
}
